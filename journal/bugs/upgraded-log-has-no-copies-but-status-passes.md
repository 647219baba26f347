# After an upgrade from 0.5.0, `status` passed while the old query log had no copies

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** `status --check` passed a moment after the upgrade. The archive was then lost, and with it 0.5.0's entries of the log.

**Cause.** A store is ready once it has compared its copies with the archive's folder of rounds. The rounds of 0.5.0 stand in their slots, and only the first node's later comparison moved them to that folder.

**Fix.** A new disk moves them before it compares.

**Test.** `the_stores_have_each_round_of_the_log_of_0_5_0_once_status_passes`.
