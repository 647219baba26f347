# The last member to change its address never came back

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Members were moved one at a time, and no `ledger` table was edited. The last one found no leader, unless it won
an election itself.

**Cause.** A node looked for the leader in its configuration and in the state that it had applied. After a start, only its log had
the others' new addresses.

**Fix.** While no leader answers, a member also asks those that its own log lists.

**Cost.** None.

**Test.** `the_last_member_to_move_finds_the_others_where_its_own_log_has_them`.
