# A correlated `NOT IN` lost rows

**Found by.** An independent test of SQL and the clients, run by a model. It met an internal error, and suspected a wrong answer.

**How it showed.** `0 not in (select grouping(y) from b where b.k = a.k group by y)` kept no row once `b.k` had a NULL. With a column for
the 0, it failed with "null_aware anti join only supports single column join key".

**Cause.** Where a side may be NULL, `NOT IN` becomes a `CASE` on a plain `IN`. If that side later turned out never to be NULL, the
simplifier made a `NOT IN` of the `CASE` again. DataFusion's join for that takes a NULL in the correlated columns for one among the items.

**Fix.** The `CASE` tests a correlated `IN` with `IS TRUE`, as was done already where no side could be NULL from the start.

**Test.** `a_null_in_the_correlated_columns_of_not_in_is_no_null_among_its_items`.
