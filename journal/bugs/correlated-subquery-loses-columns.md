# Valid subqueries got internal errors

**Found by** the random queries of `nesting.txt`, compared with PostgreSQL. `names.txt` found the union.

**How it showed.** A lateral total followed by a full join failed with "No field named". A `UNION` of a `DISTINCT ON` failed with
"Physical input schema should be the same". A look-up in a grouped subquery was refused as not aggregated.

**Cause.** DataFusion's rewrites change what a step gives, and leave the steps above with their old idea of it. A lateral join
gained a column, and the results of `DISTINCT ON` came to allow NULL. The look-up was passed on as if it were a total.

**Fix.** A lateral join gives the columns that it gave before (`plan/correlated.rs`). A union over `DISTINCT ON` allows NULL from
the start. Only a grand total is passed on as it is, and any other subquery is checked for a second row.

**Cost.** A correlated value with `GROUP BY` is grouped once more.

**Tests.** `a_correlated_subquery_may_read_groups_and_subqueries`.
