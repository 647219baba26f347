# `*` took the shared column of a left join from the padded side

**Found by** an independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `select * from transfers join funds on ... left join tokens using (token)` had NULL as the token of every
unlisted one. A `GROUP BY` above it merged their totals.

**Cause.** DataFusion keeps whichever of the two columns has the table name that sorts first. `plan/using.rs` noticed the risk
after a join with `ON`, but returned before it refused.

**Fix.** [The binder](subquery-confuses-columns-of-one-name.md) writes out `*` and `USING` itself. A shared column is the left
one, the right one after a right join, and the first that is not NULL after a full join. Chains of `USING` and outer `NATURAL`
joins, which were refused, are answered.

**Cost.** None.

**Tests.** `a_star_lists_each_shared_column_once_and_first`, which fails with 0.3.0's planner.
