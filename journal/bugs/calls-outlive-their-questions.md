# Scans went on in the stores after their question had ended

**Found by** reading the code, while the stall of wallet questions beside many imports was being traced.

**How it showed.** A holder finished a scan, for up to 300 s, though its caller had hung up or had been answered by another holder.

**Cause.** Every handler of a call between nodes ran to its end, which only those that change something need. And a caller kept one
overtaken call to each node going to its end, to learn when that node was back.

**Fix.** The handlers of the holdings index and the locator are dropped when their caller goes away. An overtaken call ends at its
node's first sign of life. A segment that is being read cannot be stopped, so it keeps its slot until it is done.

Three things still go on by design: the search of a single page, the audit of `check`, which repairs what it finds, and a long
scan. That is what `not_ready` tells the client to come back for, and a node runs at most two.

**Cost.** A holder remembers only the segments that it had finished.

**Test.** `a_call_that_lost_its_race_is_stopped_once_its_node_is_heard`.
