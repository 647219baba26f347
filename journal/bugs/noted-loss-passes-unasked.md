# A loss of the query log that a check had noted passed with nobody's consent

**Found by** an independent test of the latest fixes, run by a model.

**How it showed.** In two ways, both new since 0.7.0:

- The reply to the first `check` after a loss was cut off, so the command asked the next node. That found the loss noted, and no check ever exited 1.
- A lost object was put back, and the note stayed. When the archive lost it again, `restore` believed the note, and shut out the two stores that had it.

**Cause.** [The fix of a check that failed for good](lost-part-of-the-log-fails-checks-for-good.md) let the cluster accept a loss on the admin's behalf. It took "a check has found it" for "a person knows of it", and nothing kept the note true.

**Fix.** The note is gone. `check` and `restore` fail on each loss unless that very command has `--known-losses-until` with a later time. `check` heeds it only if it has read everything and heard every store, and the query log keeps who gave it.
It does not cover a log that has lost its end, since no check can have found that to have no copy.

Deleting the note when its object came back would have mended only the second way. `--accept-missing-blocks` would have done for `restore`, but it skips the reading of all blocks too, at every later restore.

**Cost.** Scripts must carry the option for good. It also covers a later loss of older entries, as it does for `backup`.

**Test.** `a_lost_part_of_the_query_log_fails_each_check_and_restore_that_is_not_told_of_it`, `an_object_with_no_copy_fails_every_check_that_does_not_accept_it_with_every_store_up`.
