# A guarded division failed in a join's condition

**Found by.** An independent test of 0.4.0, run by a model, from DataFusion's history.

**How it showed.** `on case when tx_count > 0 then committed_events / tx_count between low and high else false end` gave "division by zero".

**Cause.** `ProjectionPushdown` computes one side's part of such a condition below the join, for every row. 56.1 still does so.

**Fix.** The rule is [off](../optimiser-rules.md). Its harmless half was kept at first, until the benchmark showed no gain from it.

**Test.** `a_guard_holds_in_the_condition_of_a_join_with_no_equality`, and the rule `guarded_join` of `forms.txt`.
