# A hung first worker stopped the close of periods

**Found by** an independent test of 0.7.0's core under faults, run by a model.

**How it showed.** The disk of the first of five workers hung. W went on, but a new ABI never took effect, and `period close` got 503 until the disk was back. `status` showed no problem.

**Cause.** Only the first worker that was up planned funds' sums, and heartbeats kept it up. A new decoder waits for its sums. Merges had the same planner's rule.

**Fix.** Both plan through `jobs::keep_planning`, in which [any worker plans what the first leaves undone](../sick-workers.md#planners). The script now closes the period after 4 s.

**Cost.** The other workers plan now and then. At 100 workers that is five plans a second in all.

**Test.** `another_worker_plans_sums_while_the_first_is_up_and_does_nothing`, which showed the stall as a known issue before.
