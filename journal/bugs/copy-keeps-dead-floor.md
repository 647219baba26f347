# A copy among four voters waited for a dead voter's uncommitted entries

**Found by** an independent test of the ledger's members, run by a model. It was a regression of [twin-vouches](twin-vouches.md), and was never released.

**How it showed.** Four voters started, one of them from a copy of its folder. Another had an uncommitted tail, answered, and died.
The three that were left elected no leader until it came back. `trust-disk --accept-loss` did not help.

**Cause.** A member that is catching up lowers its floor once its answers are complete without the voter that has gone. The rule that a copy
among four needs all three others was part of that same test, so it stayed false while any voter was silent.

**Fix.** The rule now holds only until Raft starts, in `Answers::allows_start`. It has done its work by then: all three others have saved
the start, and have told of every end that they know. A process that is known to have ended gives no further answer. The lowered floor is
still at least the second longest of their three logs, and an entry that the copy had helped to commit is in two of those.

**Cost.** None. The same test noted the cost of the wait itself: with one of four voters down, moving another by a copy stops the cluster.
That stays, since it is what keeps a replaced process from confirming an older disk. The manual now says so where it tells how to move a node.

**Test.** `a_copy_of_one_of_four_voters_gives_up_the_uncommitted_tail_of_one_that_answers_and_dies`.
