# A new disk counted as proof that no change was lost

**Found by** a second independent test of the operator's tools, run by a model.

**How it showed.** Two voters of three were lost with the archive, and the third had been down. One of the two was started on a new disk, and `trust-disk` gave up the other. W went back, and a version's number and breaks' IDs were used again.

**Cause.** A start on a record that lacks something accepts a loss unless most voters are at hand. It counted them by name, and an empty member has a name.

**Fix.** Only a member with a log counts. That also covers all voters being at hand, and most of them empty, which needs no `trust-disk`.

**Cost.** In those cases questions wait for the chain's newest checkpoint, even if the last old disk had everything.

**Test.** `new_disks_do_not_show_that_the_last_old_one_has_all_that_a_lost_archive_had`.
