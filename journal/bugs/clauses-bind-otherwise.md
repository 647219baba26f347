# A later CTE, and clauses after brackets, were read otherwise than in PostgreSQL

**Found by** an independent test of SQL against PostgreSQL, run by a model.

**How it showed.** Under `WITH RECURSIVE`, the name of a later CTE read the table of that name: 1,280 rows in place of 10.
`(select ... limit 3) order by block desc` and `(select ... limit 3) offset 2` cut the rows first, where PostgreSQL sorts or skips
first.

**Cause.** DataFusion lets a CTE see only the earlier ones, and takes any query in brackets for a subquery.

**Fix.** [The binder](subquery-confuses-columns-of-one-name.md) puts the CTEs of a `WITH RECURSIVE` in the order of their use, and
gives each a name of its own. It joins the clauses after brackets with those inside, unless both have the same one.

**Cost.** None.

**Tests.** `clauses_after_brackets_and_later_ctes_are_read_as_in_postgres`, which fails with 0.3.0's planner, and
`a_cte_may_hide_a_later_one_or_name_the_outer_row_twice`.
