# A store that nobody could call stopped W

**Found by** an independent test of the core, run by a model. A stress test, also run by a model, saw the same with a slow disk.

**How it showed.** A firewall dropped what was sent to one of three stores. W stood for all of 80 s, and `status` had the store up and
writable. With a disk whose syncs took 4.5 s, just short of "slow", W lagged by half a minute. Among five nodes, a tip owner that
reached only the leader kept the tip.

**Cause.** A commit needs three copies while three stores are listed as writable, and that went by each store's own heartbeat.

**Fix.** A write that has no other store to try complains, in its node's heartbeat, of a store that has failed or been silent for about
2.4 s (3.7 s in backfill), or that is far behind two others. The leader lists that store as unwritable, but never one of the last two. A
writer that complains of several stores may be at fault itself, so it needs a second witness, and meanwhile loses the tip. A complaint
is withdrawn when the store syncs a test write for that writer within 1 s. Time in which the writer stood still does not count.
In the scenarios, a writer that had been cut off came back with complaints of every store, the last of which could be upheld. So a
node's complaints do not count for 5 s after a silence.

**Cost.** While a complaint stands in a cluster of three stores, new files have two copies, as when a store is down. Repair adds the third.
Where writes find other stores nobody complains, so there such a store stays listed as writable, and its older copies still count.

**Test.** `a_writer_that_was_cut_off_has_time_to_withdraw_its_complaints`,
`writes_go_on_without_a_store_that_sends_heartbeats_and_cannot_be_called_until_it_can`,
`a_slow_disk_is_blamed_only_if_two_others_were_much_quicker`,
`a_store_takes_no_writes_while_a_writer_complains_of_it_unless_it_is_one_of_the_last_two` and
`a_writer_that_alone_fails_at_several_stores_loses_the_tip_and_costs_no_copy`.
