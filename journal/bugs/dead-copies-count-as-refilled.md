# A dead store's copies made a new disk ready too soon

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** One of four stores was dead and not yet removed. The others got new disks in turn, each after the last one's `/readyz`. They were
ready with 39 and 33 of their 89 files, so the next replacement began from two copies. Nothing was lost.

**Cause.** The wait counted every listed copy, and a dead store's stay listed.

**Fix.** It counts copies on stores that are up.

**Cost.** Beside a store that is down, a new disk also waits for the repair of that store's files.

**Test.** `the_copies_of_a_store_that_is_down_do_not_make_up_for_those_of_a_new_disk`.
