# A gap cleared only once one particular worker had the endpoint

**Found by** an independent test of the core, run by a model.

**How it showed.** An endpoint with the missing events was added on two of three workers. After 40 s, 4 of 13 gaps were still open.

**Cause.** One worker probed each gap, and another stood in only if that one reported a problem. Lacking an endpoint is none.

**Fix.** A gap is a chore that makes no progress, so [the rule for those](refetch-waits-for-one-worker.md) applies: the other workers
probe it too, each for 3 s in turn.

**Cost.** An open gap is probed up to twice as often.

**Test.** `a_gap_clears_whichever_workers_can_fill_it`.
