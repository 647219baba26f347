# One damaged attachment shut every register of a restored cluster

**Found by** a reading of 0.7.0's code and an independent test of the operator's tools, both by models.

**How it showed.** After `restore --accept-loss`, one attachment was damaged before the nodes had taken it over. Every register got 503 for good. `check` was clean, and `breaks give-up` said that nothing was lost.

**Cause.** The objects were taken over in batches, a batch failed with its first bad object, and the same batch always came first. Only a listed file could count as lost.

**Fix.** An object that cannot be read is passed over, and tried again every ten seconds. `check` reads the objects that still wait, and reports those that are absent or damaged. `breaks give-up` accepts their loss.

**Cost.** None once the objects have been taken over.

**Test.** `a_damaged_attachment_of_a_restored_backup_shuts_no_register_and_is_taken_if_it_comes_back`.
