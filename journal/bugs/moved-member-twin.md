# A moved member's old process made a second majority

**Found by** an independent test of the ledger's members, run by a model. With 0.3.0 it also got an answer for a revoked token, but no second commit.

**How it showed.** A member was moved with a copy of its folder while its old process was frozen. The network then split, with one of
the two processes on each side, and both sides committed. A revoked token got certified answers, and the cluster ended in a conflict.

**Cause.** The restart rule took for granted that a member's earlier process is dead. The old one learned of the new start as of any
other member's, and was heard again under the same ID. Dialling a member where it announces itself made that far more likely.

**Fix.** A start also announces the end of its member's earlier starts. An end is one more number in the saved set of starts, so it
outlives restarts and needs no new stored field. A process that hears of its own end does not save it, and so stays refused. It stops
its member, says why, and no longer registers. Voters confirm a read only together with those that know of the same starts.

Stopping at any unknown start of one's own ID would be wrong: an older disk hears of such starts too. But only a process that has seen
a start's number can end it. An older disk ends the starts that the answers tell it of, and announces again before it runs Raft.

**Cost.** Three saved numbers for each start, where there was one. A disk that has missed a start of its own costs a second round and
a second term. Voters confirm no read together until they have told each other of a start. `tests/model` has no process that outlives
its successor's start, so it does not check this part.

**Test.** `voters_that_know_of_different_starts_confirm_no_read_together`, `a_member_stops_once_a_copy_of_it_has_started` and
`a_member_stops_once_a_copy_from_before_its_start_has_started`.
Two tests of full disks count the saved numbers, to show that a member restarted just once. They now expect nine for that, where they expected four.

An independent test of this fix, run by a model, found [twin-vouches](twin-vouches.md) and the following.

**Still open** (`earlier-start-wins`). A start ends every other start of its member that it hears of, so an old process that is still in
its own start can stop its later copy. It takes a copy from before that start. The old process then counts as an older disk, and a restart of the copy cures it.

If nobody had heard of the old start, no fix is possible without clocks: the members get the very messages of a restart on the old folder,
which has to win. If both starts are under way at once, the order in which others heard of them could decide. That was not tried, since a
mistake there leaves two processes running, where today both may stop.
`known_issue_a_process_that_was_frozen_in_its_start_stops_a_later_copy_of_its_member` shows it.
