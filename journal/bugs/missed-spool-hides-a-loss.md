# An entry beside a missed spool could be lost with no loss named

**Found by** reading, by a model, while it fixed [a false loss](quiet-cluster-names-a-false-loss.md) and
[a lone entry](lone-entry-keeps-nodes-out.md). It was then shown in tests of several nodes in one process.

**How it showed.** An answered question was on n0 and n1 alone. A collection missed n1, which never gave its copy back, and n0 then returned to a recent
image. The entry was gone and `losses` was empty, in three cases:

1. The entry was written after the round had read n0, and before it committed the miss.
2. It was written later, by a node that had not heard of the miss.
3. The stores were full, and no other spool had room for a second copy.

**Cause.** A restart counted against a silent spool only in the round that first missed it. That takes for granted that this round saves the other copy
of all that the spool has.

**Fix.** A restart counts in the next round too, and a collection that commits a miss runs that round at once. Each spool tells a writer the newest view by
which it has been listed. A writer whose own is older confirms a view, and writes again if it counted a spool that has been missed or removed. Beside full
stores a silent spool goes on counting until every entry has two copies (`coverage::carry_over`).

**Wrong guess.** An earlier note said that only a commit before each answer would close the first two.

**Cost.** One more round, of two ledger entries, when a node is first missed. An entry that is written just as a round begins, or to a node that has
not been collected since it started, waits for a confirmed view.

**Tests.** Each of these failed before the fix: `an_entry_written_during_the_round_that_misses_a_node_is_collected_at_once`,
`the_loss_of_such_an_entry_is_named_if_the_collector_stops_after_that_round`,
`a_writer_that_has_not_heard_of_a_miss_does_not_count_the_missed_spool` and `a_missed_node_counts_for_as_long_as_its_entries_cannot_be_copied`.
