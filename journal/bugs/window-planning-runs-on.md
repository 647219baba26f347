# Many calls over one window are planned after a hang-up

**Found by** an independent test of the fixes to SQL, run by a model.

**How it showed.** With 800 sums over one `PARTITION BY`, the node was still busy 40 s after its client had left. 80 took 3 s in a development build.

**Cause.** A pass of DataFusion that cannot be stopped grows with about the cube of the calls. [The limits on planning](planning-cannot-be-stopped.md) counted only keys.

**Fix and cost.** Such a window may have 100 calls. A statement with more was slow, and is now refused.

**Test.** `what_a_pass_that_cannot_be_stopped_would_take_long_for_is_refused`.
