# A stall let a node become ready with a wrong clock

**Found by** an independent test, run by a model, which paused the query log's tests for 1 to 6 s at random.

**How it showed.** `a_node_whose_clock_is_wrong_or_is_set_logs_by_the_others` found one entry a day off.

**Cause.** A reply that takes over 1 s says too little of the other clock, and is dropped. After a pause all were dropped, and that counted as a comparison.

**Fix.** A node that has no comparison yet tries up to three times while replies are late. It cannot wait for ever, since the others may be frozen.

**The other tests** rested on time in many more ways: a slow holder was replaced, a quiet stream ended, a node seemed silent. The log's timeouts are now part of its
configuration, and the rig makes all of them long but the one that a test is about. A stopped node of the rig also loses its way to its folder, since its last jobs could change a wiped spool.
