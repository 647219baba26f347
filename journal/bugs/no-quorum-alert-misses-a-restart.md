# The alert for a lost quorum missed a restart

**Found by** an independent test that followed the deployment manual, run by a model.

**How it showed.** After a restart with too few members, `/metrics` gave 503 on every node. `NoQuorum` had no series to test, so only `LagUnknown` would page, with another reason.

**Cause.** Such a node has not replayed its log, and so knows no token. Answering without one would be worse.

**Fix.** The alert also fires if no node gives the metric, and the manual says when a node gives none.

**Cost.** None.

**Test.** None, since the tests run no Prometheus. They check only that each metric in the alerts exists.
