# The condition of a `LATERAL` join read the inner table

**Found by** an independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `transfers ... join lateral (select block from transfers where ...) back on back.block > transfers.block` gave
0 rows in place of 8,922. With `using (token)` it gave 18,537 in place of 1,911.

**Cause.** When DataFusion makes a plain join of a lateral one, it gives the subquery's alias to the inner table's columns, in the
join's condition too. The outer `transfers.block` had the same name, so the row was compared with itself. The check for hidden
names looked only inside the subquery.

**Fix.** [The binder](subquery-confuses-columns-of-one-name.md) gives each relation an alias that nothing around it has.

**Cost.** None.

**Tests.** `a_lateral_join_compares_the_outer_table_with_an_inner_one_of_its_name`, which fails with 0.3.0's planner.
