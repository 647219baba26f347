# A second `LATERAL` join was refused

**Found by** an independent test of SQL, run by a model. 0.3.0 has it too.

**How it showed.** Two correlated `LATERAL` subqueries in one `FROM` got "this subquery is not supported here".

**Cause.** Once DataFusion has made a plain join of a lateral one, it skips all below it and leaves that to its next pass. Here a
condition on the outer row that outlasts the first pass is refused. The random queries had the form, but allow a share of refusals.

**Fix.** The walk goes on below the join. A lateral subquery within another that names the outermost row is refused beforehand, since
its condition would not be lifted.

**Cost.** None.

**Tests.** `lateral_joins_may_follow_and_hold_each_other`, seen to fail, and two more forms in `nesting.txt`.
