# A refusal named a condition that could not be written

**Found by.** An independent test, run by a model.

**How it showed.** A time-weighted sum over `movements('fund-0001', 100, 1000)` was told to add `rows.block <= 1279`. With that, it failed: no table is
named `rows`. A filter on the row numbers of `statement` got the same advice, and that table has no block at all.

**Cause.** The planner puts each call under an alias of its own, and the check took the nearest alias. No test of the messages had a call.

**Fix.** The message has the query's alias. A call that names its end is closed, since later blocks cannot change it, and `statement` needs no limit.

**Test.** `a_call_is_closed_by_its_own_end_or_by_the_condition_that_its_refusal_names`.
