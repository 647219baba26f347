# A store forgot a copy of the query log that it was writing

**Found by** an independent test before 0.7.0, run by a model. No release had it.

**How it showed.** On a disk of 100 MiB the copies took 12.2%, which is one large piece more than their tenth. That was seen once in three runs, and nothing was lost.

**Cause.** A store counts its copies now and then, and puts the count in place of its running figure. That figure has a copy from when its write begins, and the count only once it has ended.
So the store took more until its next count. This is the one cause that reading found, and the test shows it. The cluster's run was not traced to it.

**Fix.** The count begins once the writes that are in the figure have ended.

**Test.** `a_count_does_not_forget_a_copy_that_is_being_written`.
