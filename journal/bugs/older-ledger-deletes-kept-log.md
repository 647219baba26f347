# Stores deleted the newer ledger's files while an older one ran

**Found by** an independent test that followed up other tests' leads, run by a model.

**How it showed.** Four members' ledger folders went back to a copy, and their stores were left alone. They ran for 45 s before the
fifth came and stopped the cluster. The operator kept its newer ledger, but all 30 copies of its query log had been deleted.

**Cause.** The older ledger granted the same epochs again. Once those ended, the newer files were strangers that no commit could list.
A store had no memory of how far the ledger had come.

**Fix.** Each node notes the last commit that it has heard of in its store's folder (`consensus/src/witness.rs`), and shows it with every
question to a member. Members that lack it wait for the rest. If they go on all the same, the node raises a conflict before it has
registered, and a store does nothing until then. `resolve-conflict --keep` begins a new range of terms, which tells a ledger that an
operator chose from one that went back.

**Cost.** A cluster whose ledger folders alone are all restored stops at a conflict, until the operator keeps one of them.

**Tests.** `a_restarted_node_stops_a_ledger_that_has_gone_back_until_an_operator_keeps_that`, and
`disk_images_wait_for_the_last_voter_if_a_restarted_node_remembers_more_than_they_have`. The script that found the bug waits for the four
to become ready, which they no longer do, so it was rerun with their loss accepted, and without insisting on that. They answered nothing.
