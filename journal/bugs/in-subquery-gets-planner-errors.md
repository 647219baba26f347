# `NOT IN (SELECT DISTINCT x AS y ...)` got the planner's own error

**Found by** an independent test of the fixes to SQL, run by a model. 0.3.0 has it too.

**How it showed.** "Projections require unique expression names" for a renamed or computed item under `DISTINCT` or `EXCEPT`, and "single expression required"
for `IN (VALUES ...)`. No answer was wrong.

**Cause.** DataFusion finds a subquery's column twice if it has no table. We gave it a name of its own only where DataFusion's `head_output_expr` was a bare
column, but that looks through some steps to the expression below, and gives nothing for `VALUES`.

**Fix.** The subquery's own schema decides: any column with no table that is not made by the subquery's last step gets the name.

**Left.** `ALL (VALUES ...)` is a syntax error.

**Test.** `the_items_of_in_need_no_table_whatever_step_gives_them`.
