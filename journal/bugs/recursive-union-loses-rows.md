# A recursive `UNION` lost most of a trace of funds

**Found by.** An independent test of 0.4.0, run by a model, from DataFusion's history.

**How it showed.** One refund left 4 of 44 payments in the trace.

**Cause.** DataFusion keeps a row only if its group's number is above all before it. `(x, a, b)` and `(x, b, a)` have one hash, so the
second is numbered last, and the batch's later rows pass for repeats. 56.1 still does so.

**Options.** Packing each row into one key would avoid this collision, but not a chance one. DataFusion has also mended two races
between the rounds of a recursion since 56.1: they share one table of rows, and the threshold of a top-N.

**Fix.** `recursion.rs` runs the rounds. Each has a plan of its own over the last round's rows, and a row is new if its number is.
A join with no equality may now swap its sides in a recursion too, since those rows can be read twice.

**Wrong guess.** That integers would show it. The first test passed without the fix: only text, addresses and numbers stored as bytes
are hashed so.

**Also found.** `'1 day'` and `'24 hours'` were two rows of a recursive `UNION`. It is now refused, as other set operations on intervals are.

**Test.** `a_recursive_union_keeps_the_rows_after_two_that_mirror_each_other` and
`a_recursive_union_does_not_take_a_day_and_24_hours_for_two_rows`.
