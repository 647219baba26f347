# A key meant the shared column, and not the result of `t.*`

**Found by** an independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `select t.* from a left join t using (token) order by token limit 10` was sorted by `a.token`, so other rows
came first. `DISTINCT ON (token)` gave 193 rows in place of 49.

**Cause.** In these clauses a bare name means a result before it means a column. `plan/using.rs` counted aliases and `*` among the
results, and not `t.*`.

**Fix.** [The binder](subquery-confuses-columns-of-one-name.md) writes out the results first, and then looks each key up among
them.

**Cost.** None.

**Tests.** `a_key_means_the_result_of_a_tables_star`, which fails with 0.3.0's planner.
