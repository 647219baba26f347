# A subquery with OFFSET 0 lost its order

**Found by.** An independent test of 0.3.0, run by a model. Only the find's name was kept, so the query was found again by comparing
with PostgreSQL.

**How it showed.** `(select block from blocks order by time desc offset 0) x limit 2` gave the two oldest blocks. `row_number() over ()`
and `DISTINCT ON` above such a subquery went the same way.

**Cause.** The tie-breaker saw a limit that leaves no row out, had no case for it, and so sorted its rows by their columns.

**Fix.** Such a limit passes on the keys of its input. The first guess was that a statement's own `ORDER BY ... OFFSET 0` was dropped.
That was right on 0.3.0 in each form that was tried, on small chains and on wide ones.

**Cost.** None.

**Test.** `an_offset_of_zero_keeps_the_order` and the generated `rows_keep_the_order_that_they_were_given`, both seen to fail.
