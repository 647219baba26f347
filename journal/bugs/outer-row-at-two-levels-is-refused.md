# A subquery that names the outer row at two levels was refused

**Found by** an independent test of SQL, run by a model.

**How it showed.** `exists (select * from (select * from transfers where recipient = wallet) t where t.block >= from_block)` got
"this subquery is not supported here". 0.3.0 answered it, but not with `select 1`.

**Cause.** As DataFusion lifts a filter out of a subquery, it notes the filter's columns at the step below, in place of those that it
had noted there. So the inner condition lost its column. `select *` had kept that by chance, until the condition came to name
[a copy](correlated-subquery-loses-columns.md).

**Fix.** Such a filter gets a step of its own below it, which passes on all columns (`plan/correlated.rs`). That serves values and
lateral joins too.

**Cost.** None.

**Test.** `a_subquery_may_name_the_outer_row_at_two_levels`, seen to fail.
