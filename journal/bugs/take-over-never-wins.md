# `restore --take-over` never gets its entry in

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The command reached the bucket in 0.3 s a request, and the cluster recorded once a second. The command hung with no word, and the old cluster went on.

**Cause.** `Record::stop` needs five requests with no other entry in between, and tried without end. It named the new owner only after it had won.

**Fix.** It names the owner first. The leader reads that before each entry, at least every 10 s, and stops. If the command is killed in between, the next one takes over as after any other cut.

**Test.** `a_take_over_stops_a_busy_cluster_that_is_nearer_to_the_archive`.
