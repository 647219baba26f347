# A limit over a `LATERAL` join took other rows in every run

**Found by** an independent test of SQL, run by a model. 0.3.0 has it too.

**How it showed.** `funds left join lateral (select count(*) ...) z on true order by fund limit 20 offset 30` gave other rows in
other runs at one bound, and its pages repeated and omitted rows. A CTE with such a limit, joined to itself, gave 0 rows in place of 5.

**Cause.** A limit inside a correlated subquery only tests for a row, so it gets no sort keys. The tie-breaker asked DataFusion
whether the limit names an outer row. DataFusion also counts a lateral subquery's references to the left side of its own join, so
every step above such a join looked correlated. The checks of subqueries asked the same question, and refused `ORDER BY` and `OFFSET`
there. The check of `USING` over two widths skipped such a side.

**Fix.** One function in `plan/correlated.rs` gives the references that nothing within a plan binds, and all of these use it. Each
subquery's own list of references is corrected with it. A lateral subquery that is left with none becomes a plain one.

**Cost.** Such a limit now sorts its rows, as one over any other join does.

**Tests.** `a_limit_over_a_lateral_join_breaks_ties`, seen to fail. The random queries of `orders.rs` now have lateral joins and
correlated subqueries. They had none, and those that are compared with PostgreSQL leave no ties.
