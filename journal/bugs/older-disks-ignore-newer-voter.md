# Older disks ignored voters that had joined after them

**Found by** an independent test of the core, run by a model. The case of a disk from when the ledger had one voter was reasoned from
the project's own journal.

**How it showed.** Three members' folders were copied, two members were added, and a user was removed. The three were restored, and the
two started 3 s after them. The three had elected a leader by then: the revoked token worked, and W fell from 1535 to 1279.

**Cause.** A starting member heeded only the answers to its own calls, and called only those that its old disk knew. The newer voters
announced themselves to it, and it threw that away. With all the voters that it knew answering, it did not wait at all.

**Fix.** A member takes the membership and the commits of whoever announces itself, and then calls those members too. It waits out the
grace even if every known voter has answered, unless the cluster is being founded. It tells a leader that it does not know to announce
itself, also before Raft runs. A sole voter waits for every member that it knows of.

**Cost.** A start that no running members vouch for, as after a power cut, now always takes 7 s. Before, it did only if a voter was silent.
Three nodes answered 8.0 to 8.2 s after a total restart, on a busy machine.

**Tests.** `older_disks_heed_voters_that_joined_after_them_and_start_seconds_later`,
`a_disk_from_when_there_was_one_voter_heeds_the_running_voters` and `a_sole_voter_waits_for_every_member_that_may_have_become_one`.
