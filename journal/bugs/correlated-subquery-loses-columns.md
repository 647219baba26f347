# Valid subqueries got internal errors

**Found by** the random queries of `nesting.txt`, compared with PostgreSQL. `names.txt`, `mixed.txt` and written queries found
some of them.

**How it showed.** A lateral total followed by a full join failed with "No field named". A `UNION` of a `DISTINCT ON` failed with
"Physical input schema should be the same". A look-up in a grouped subquery was refused as not aggregated. A condition on the
outer row failed inside a lateral subquery's own subquery, inside `ARRAY[...]`, and between two of DataFusion's types of text. A
subquery in `VALUES` was evaluated before it had run.

**Cause.** DataFusion's rewrites change what a step gives, and leave the steps above with their old idea of it. A lateral join
gained a column, and the results of `DISTINCT ON` came to allow NULL. The look-up was passed on as if it were a total. DataFusion
plans an array's items with no outer row or CTE in sight, and loses a lifted column at an alias.

**Fix.** A lateral join gives the columns that it gave before (`plan/correlated.rs`). Below an alias, a condition names a copy of
its column that has no table. Text from the outer row has one type, and an array is planned as a call. DataFusion's check that
both plans agree on NULL is off. A subquery in `VALUES` is refused by name. Only a grand total is passed on as it is, and any
other subquery is checked for a second row.

**Cost.** A correlated value with `GROUP BY` is grouped once more.

**Tests.** `a_correlated_subquery_may_read_groups_and_subqueries`, `a_correlated_subquery_may_compare_two_widths_of_a_type`,
`the_items_of_an_array_see_ctes_and_the_outer_row` and `a_subquery_in_values_is_refused_by_name`.
