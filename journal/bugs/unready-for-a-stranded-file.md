# Nodes failed `/readyz` for a file that nobody could repair

**How it showed.** Four of five nodes went back to images while the fifth stayed down. In 2 of 12 runs, some of the four failed `/readyz` until it returned,
although they answered rightly. Behind a load balancer that is an outage.

**Cause,** from reading the code. A store that has lost copies waits until no file is short of copies. Repair sends from a holder that is up, so a file whose only copy is on the
absent node stayed short for good.

**Fix.** Once only such files are left, it waits 22 s for their holder, as repair does, and is then ready. Replacing the disk of another running node cannot harm them.
The wait is there because at a total restart every holder is listed as down for a moment.

**Test.** `a_new_disk_waits_only_a_while_for_a_file_that_no_store_which_is_up_has`, and on real stores `new_disks_get_ready_though_the_only_copy_of_a_file_is_on_a_store_that_stays_down`.
