# A `USING` in a subquery took a column out of the outer `*`

**Found by** an independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `select * from transfers left join tokens on ... where sender in (select ... join tokens using (token))` had 11
columns in place of 12.

**Cause.** DataFusion leaves one of each pair of shared columns out of `*`, and took the subquery's pair for one of the outer
query's, whose tables had the same names.

**Fix.** [The binder](subquery-confuses-columns-of-one-name.md) writes out `*` from the columns of its own `FROM`. DataFusion no
longer sees a `USING`.

**Cost.** None. Such an answer has the missing column again.

**Tests.** `a_star_lists_each_shared_column_once_and_first`, which fails with 0.3.0's planner.
