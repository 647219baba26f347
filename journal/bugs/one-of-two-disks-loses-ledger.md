# With two voters, one new disk stopped the ledger for good

**Found by** an independent test of 0.3.0, run by a model. Only the name of its finding was kept, so the case here is rebuilt from that.

**How it showed.** One member of three was removed, and then one of the other two got an empty disk. Nothing was answered again, though
the third disk had every entry. An older disk in the same place healed.

**Cause.** An empty folder joins under a new Raft ID. Admitting that takes a quorum, and one of two voters is none.

**Fix.** An empty member that finds its node listed as one of two voters takes that ID, and starts again. It is then an older disk like
any other, and the restart rule has it catch up with the other voter, which took part in every commit. With more voters an empty disk
still gets a new ID, so that two of them cannot form a quorum. The leader also no longer goes down to a single voter while a learner
could come to be the second.

**Tests.** `either_of_two_voters_may_come_back_with_an_empty_or_older_disk`, and
`a_removed_voter_stays_until_a_new_member_can_share_the_ledger_with_the_last_one`.
