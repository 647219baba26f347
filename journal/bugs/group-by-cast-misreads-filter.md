# A filter above a grouping took a column for its cast

**Found by** an independent test of 0.3.0, run by a model. Its script was lost, so the fault was reproduced from its description.

**How it showed.** With both `x` and a cast of it as keys of `GROUP BY`, a condition on one of them, in `HAVING` or in an outer
query, was tested on the other. It kept the wrong groups, or failed with a comparison of two types.

**Cause.** DataFusion finds a key, an aggregate, a window or an `unnest` by a name that it makes of the expression. That name
leaves out casts, brackets and the bodies of subqueries, so `time::date` has the name of `time`. The filter's pushdown looks keys
up by it.

**Fix.** `plan/twins.rs` wraps every computed key, and every computed operand of those calls, in a call with a number. The number
is in the name, and the call is dropped once the names are fixed. Equal expressions must have equal numbers, so the statement is
first put in one spelling: `CAST` or `::`, the names of types, letter case and brackets. Computed keys of joins get names of their
own too: two casts of one time were refused as duplicates.

**Wrong guesses.** The first version numbered only an expression that looked like an earlier one of its kind. It missed columns,
sort keys, named windows and `unnest`. It took two spellings of one key for two keys, which put NULL in a grouping set's
subtotals. And it numbered a window's key for one call and not for the next, so their ties were broken in different ways. An
independent test found the last two before any release. Numbering each operand by its own text, always, has none of these cases.

**Cost.** `count(distinct ...)` of a cast is no longer planned as two groupings. A key that is written with two different
functions of one meaning, such as `length` in the results and `char_length` in `GROUP BY`, is refused, as in PostgreSQL.

**Tests.** `a_filter_above_a_grouping_tells_a_column_from_its_cast`, `a_key_is_found_however_it_is_spelt` and
`a_join_may_have_two_keys_that_are_made_of_one_column`. With 0.3.0's planner, 108 of 1,500 queries from an early form of
`twins.txt` got wrong rows.
