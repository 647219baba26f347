# A leader that cannot write the record stays

**Found by** an independent test of the core under faults, run by a model on 0.7.0.

**How it showed.** The leader's large packets to the bucket were lost. W stood and changes got 503 until it was killed. The same happened when it was wholly cut from a bucket that took 0.6 s for each request of the others.

**Cause.** A hand-over needs a problem with the archive at four checks in a row. By reading, the small probe after each slow write clears that problem. In the second case no successor reads the record within the check's 0.5 s.

**Fix.** None has been tried.

**Test.** `known_issue_a_leader_that_is_cut_from_a_distant_archive_stays`. It shows the second case. The first has no test.
