# One hung disk and one restart stop the ledger

**Found by** an independent test of the core under faults, run by a model on 0.7.0.

**How it showed.** The disk of one of three voters hung, and another voter was restarted. Every question got 503 until the disk was back, and `status` named the two sound nodes. With the hung node dead, the cluster went on.

**Cause.** A new process gets its seat by a commit of the old seats, which needs the hung disk. `can_elect` counts every member that answers a survey, and a standing does not say that its log stands still. So nobody founds a new generation.

**Fix.** A member whose disk hangs falls silent to the others, who then do what they do for a dead one: see [the design](../members-go-by-progress.md). That covers its log, its snapshots and the steps of a start.
So a founder whose disk hangs no longer holds the others either, a hung leader is replaced, and a standby takes a hung voter's vote. The member names its disk to `status`.

**Cost.** The cluster still stands for the first 10 s of the hang, if the restart comes that soon.

**Tests.** `a_voter_may_restart_while_anothers_disk_hangs_and_that_one_is_named` and `the_others_start_if_the_founders_disk_hangs`.
