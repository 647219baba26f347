# One hung disk and one restart stop the ledger

**Found by** an independent test of the core under faults, run by a model on 0.7.0.

**How it showed.** The disk of one of three voters hung, and another voter was restarted. Every question got 503 until the disk was back, and `status` named the two sound nodes. With the hung node dead, the cluster went on.

**Cause.** A new process gets its seat by a commit of the old seats, which needs the hung disk. `can_elect` counts every member that answers a survey, and a standing does not say that its log stands still. So nobody founds a new generation.

**Fix.** None has been tried.

**Test.** `known_issue_a_voter_whose_log_stands_still_counts_towards_a_quorum`. It shows the rule's decision, with no real disk.
