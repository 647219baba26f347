# Restarted members worked on an outdated state while they should have founded the ledger

**Found by** the runs at 11 billion events, and diagnosed by an independent test of the ledger at its limits, run by a model.

**How it showed.** After a restart of all nodes under load, most questions went unanswered for about 30 s.

**Cause.** A member showed its last snapshot to the rest of its node as soon as it had read it. The node then computed holdings ahead, followed the index and wrote the query log, on the cores that the founding needed.
The founding also waited, replayed, wrote, read back and sent the state one step after another.

**Fix.** `Ledger::view` is empty on a member until it has been level with the ledger once, as it always was on a mirror. [The steps now overlap](../restart-under-load.md), and the members make the first snapshot from their own logs.

**Cost.** Every member replays its log at a start, and drops the result if it rejoins its own generation. It keeps up to 64 MiB of the last generation's requests.

**Tests.** `a_member_shows_nothing_of_its_disk_until_it_has_caught_up`, `no_member_is_sent_the_whole_state_though_one_lacks_the_last_requests` and `a_state_that_has_the_founders_lineage_and_other_contents_is_not_taken`.
