# A leader that cannot write the record stays

**Found by** an independent test of the core under faults, run by a model on 0.7.0.

**How it showed.** The leader's large packets to the bucket were lost. W stood and changes got 503 until it was killed. The same happened when it was wholly cut from a bucket that took 0.6 s for each request of the others.

**Cause.** A hand-over needs a problem with the archive at four checks in a row. By reading, the small probe after each slow write clears that problem. In the second case no successor reads the record within the check's 0.5 s.

**Fix.** A failed write of the record counts against the leader until one succeeds. A successor has 5 s for a check, which it still fails if any of its own requests is slow.
It is drawn at random, or two sick voters could hand over to each other for ever.

**Cost.** While short requests pass, the hand-over waits for the first write to be given up, which takes 10 s.

**Tests.** `a_leader_whose_short_requests_alone_reach_the_archive_hands_over` and `a_leader_that_is_cut_from_a_distant_archive_hands_over`.
