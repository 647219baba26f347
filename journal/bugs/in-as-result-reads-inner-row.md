# `IN (select ...)` among the results tested the inner row

**Found by** an independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `count(*) filter (where sender in (select recipient from transfers where sender = wallet))`, over `transfers`
and `funds`, gave 789. The same test in `WHERE` gave 264, which is right.

**Cause.** Among the results, `plan/membership.rs` moves the operand into the subquery, to count its matches. There
`transfers.sender` met the inner table's column of that name, after the check for hidden names had run.

**Fix.** [The binder](subquery-confuses-columns-of-one-name.md) gives the two mentions of `transfers` different aliases, so an
expression keeps its meaning wherever it is moved. The check is gone.

**Cost.** None.

**Tests.** `in_among_the_results_tests_the_outer_row`, which fails with 0.3.0's planner.
