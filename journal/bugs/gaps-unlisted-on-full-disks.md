# No gap was listed while the disks were full

**Found by** `scenarios/long/withheld.toml`, once, on an overloaded machine. A model that had written none of the code traced it.

**How it showed.** W lagged by minutes, and three withheld blocks were never listed. The run's record was not kept.

**Wrong guesses.** We suspected the probes' back-off, which was new. But it only paces gaps that are listed already. With five lasting gaps, each new one
was listed at once. The next guess was that backfill's threads, which have a low priority, had starved.

**Cause.** Three other scenarios ran at the same time, and their W stood still too while questions were answered. So they shared the cause, and it stopped stores but
not the ledger or the query log. A disk that has only its reserve left does just that. Filling the disk so far for 120 s gave the same report: a healthy lag of 32 s,
and two blocks never listed. Without that the scenario passed. This is the likeliest cause of the first failure, and not a proven one.

No worker took the tip or a range while fewer than two stores took writes. So nobody looked at the blocks, although a gap's report needs no store.

**Fix.** The tip has an owner all the same. It checks each block once, lists the gaps, and stores nothing. It starts over when the stores' state changes,
which also ends a write that can no longer succeed. `status` names the stores before a gap, since no gap clears without them.

Ranges [were mended later](gaps-in-history-on-full-disks.md).

**Cost.** The blocks of that time are fetched twice.

**Test.** `a_gap_at_the_tip_is_listed_while_no_block_can_be_stored`.
