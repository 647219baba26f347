# A new ABI waited for the source

**Found by** an independent test of 0.7.0's holdings, run by a model. 0.6.0 had no such wait.

**How it showed.** A cluster was behind the chain when its source went down. A new ABI did not take effect in 130 s, no period could be closed, and `index_backlog` was 0.

**Cause.** Any range that was still to be fetched counted as a backfill under way. During one, sums are built only in large waves, runs wait in memory for more, and merges wait too. The takeover waited for those sums.

**Fix.** A backfill counts as ended while every worker finds the source down. A source may also be merely slow, so two things never wait for later blocks: a new decoder's sums as far as the active one has them, and
a new fund's first sums once the first backfill is over. The backlog counts postponed sums and undecoded segments. The script now closes the period after 6 s.

**Cost.** An outage during a backfill makes some small runs, merges and pieces of sums that would otherwise have been spared.

**Tests.** `sums_are_planned_while_a_later_range_waits_for_the_source` and `no_range_is_expected_while_every_worker_finds_the_source_down`.
