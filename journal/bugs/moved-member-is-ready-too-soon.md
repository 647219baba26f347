# A moved member was ready before the others knew its address

**Found by** an independent test of the fixes to the ledger's members, run by a model.

**How it showed.** Three members were moved to new addresses in turn, each after the last one's `/readyz`. By the fourth move the ledger had
no leader, and restarting every node did not help. 0.3.0 did the same.

**Cause.** A member counted as joined if the committed membership listed it, at any address. Raft dials only those addresses, and the
next move could stop the leader before it had recorded the new one.

**Fix.** A member has joined only once the committed membership has its present address.

**Cost.** A moved node is ready a little later.

**Test.** `members_may_move_in_turn_each_as_soon_as_the_last_has_joined`.
