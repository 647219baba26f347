# After a restore, only the archive had the registers, and nothing said so

**Found by** a check of 0.7.0 as a lead, and shown by an independent test of the core under faults. Models ran both.

**How it showed.** Every node was ready and `status --check` passed. The archive was then lost, and acknowledged attachments with it.

**Cause.** The stores took the registers' files for indexes, and fetched the smallest first. Neither readiness nor `--check` counted them.

**Fix.** They are fetched first, in rounds of their own. `--check` fails until each is on two stores, and the alert `OnlyInArchive` fires if that lasts. A store waits for them before it is ready, but for 22 s at most, since there may be 256 GiB and a balancer would send no question meanwhile.

**Cost.** After a restore, indexes are fetched only after the attachments.

**Test.** `a_restored_cluster_passes_its_check_only_once_the_registers_would_outlive_the_archive`, `after_a_restore_the_registers_count_as_unstored_until_two_stores_have_them`.
