# Moving a member that could not be spared stopped the ledger

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With two voters, or four of which one was down, a follower was moved to another port as the manual says. Every
node then answered 503, also after a restart of all.

**Cause.** Raft dialled only the address in its membership. The entry that changes that address could not commit without the moved
member, which could not be elected either once its log was the shorter one.

**Fix.** An announcement says where its member runs, and for 10 s the others dial it there, as a voter and as a leader. A moved member
repeats it until its new address is committed. The address lapses because a member may move again while some do not hear it. Who may
vote or acknowledge is unchanged: a message names the member's ID, and is taken only under the restart rule.

**Cost.** One more field in an announcement.

**Test.** `either_of_two_voters_may_move`, `any_of_four_voters_may_move_while_one_is_down` and
`a_voter_that_moves_while_the_only_other_is_down_is_found_by_that_one`.
