# A filter above three branches saw a value before its conversion

**Found by.** An independent test of SQL clients, run by a model. It was also in 0.5.0.

**How it showed.** The second branch of a union widened a date to `timestamptz`, and the third widened another column. In New York's zone,
`where extract(isodow from x) >= 6` then gave 171 wrong rows of 685, certified. With numbers the query failed in the engine's words.

**Cause.** Flattening copies the outer conversion onto each inner branch. The copy named a column `d` where the branch gave `k.d`. Nearly all of DataFusion
lets the one stand for the other, and so did [the earlier fix](union-of-three-swaps-columns.md). But its filter pushdown looks a column up by its exact name,
and moves a condition below the projection unchanged if it finds none. The earlier entry's claim that pushdown goes by position holds only at the union itself.

**Options.** Turning flattening off would leave the same trap for any other rule that writes a bare name.

**Fix.** Branches get exactly the union's names. And before any filter is pushed down, its columns are named just as its input names them.

**Cost.** None was seen.

**Test.** `a_filter_above_nested_unions_sees_their_converted_values`.
