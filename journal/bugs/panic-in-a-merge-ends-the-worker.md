# A panic in a merge would have ended the worker, and one in a job of sums all later ones

**Found by** a review of the code of 0.7.0, made by a model. No input is known that causes either panic.

**How it showed.** Only in a test, where a panic on the index's threads aborted the process.

**Cause.** Rayon aborts when a spawned closure panics, whatever supervises the task that waits for it. The task that plans and builds sums was spawned with no supervisor at all.

**Fix.** The panic is handed to the waiting task, which is restarted and named in `status`. The task of the sums is now supervised too, since [the lint against bare spawns](../owners-and-memory.md) leaves no other way.

**Cost.** None. A job that panics every time is still tried for ever.

**Test.** `a_panic_in_a_job_reaches_its_task_and_spares_the_process`. None injects a panic into a job of sums.
