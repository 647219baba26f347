# A comparison with NULL closed a table

**Found by.** [An independent test](../check-of-the-rules.md), before any release had the feature.

**How it showed.** A left join that looked for wallets with `t.block is not distinct from null` was final with one row, and later final with none. So were a NULL parameter, a `ROLLUP`'s total, and `select null intersect select t.block ...`.

**Cause.** NULL admits no block past W, so it passed for an upper limit. But this operator, like `INTERSECT` and `EXCEPT`, keeps the rows in which an outer join or a grouping set has made the block NULL, and any block can change those.

**Fix.** The check knows which blocks and times may have been made NULL, and such a test closes none of their tables. It does not look at the constant, since a subquery with no rows makes any constant NULL.

**Test.** `a_test_that_keeps_rows_with_no_block_closes_no_table`
