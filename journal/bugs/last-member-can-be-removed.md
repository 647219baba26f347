# `nodes remove` took the ledger's last members, or a file's last bytes

**Found by** an independent test of the operator's tools, run by a model, as `last-member-can-be-removed`. The case of spare copies was
reasoned from the project's own journal.

**How it showed.** A cluster moved to three new machines that lacked the ledger role. Every removal exited 0, the last while that node
was still the only voter. Once it was stopped, nothing answered and no backup could be taken.

**Cause.** The ledger checked only for a file's last listed copy. It knew nothing of roles, nor of the copies that a store keeps after
reporting them lost. Raft's membership rightly kept a voter that it needed, but the command had been acknowledged by then.

**Fix.** `ledger/src/removal.rs` has all the objections to a removal. It counts the nodes of each role, and notes who reported each
piece of the query log lost, since that disk may have the last bytes. `--force` overrides the objections, but never leaves one member.
The command succeeds only once a committed membership no longer has the node. 0.3.0's log is replayed by its own rule.

**Cost.** A dead member of three goes only after its successor is added, or by force. No store goes without force while some blocks have
no copy. The ledger's state has one more field.

**Tests.** `ledger/tests/ledger/removal.rs`, `a_removed_voter_stays_while_the_others_could_not_do_without_it`, and
`a_member_of_three_goes_only_by_force_and_has_no_vote_once_that_is_acknowledged`.
