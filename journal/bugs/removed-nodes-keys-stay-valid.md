# A removed node's keys stayed valid

**Found by** reading. It was a known issue of 0.6.0.

**How it showed.** After `nodes remove`, the node's certificate still opened every call between nodes. Its holder could follow the ledger, read files, and join under another name.

**Cause.** Nodes checked only that a certificate came from the cluster's authority.

**Fix.** Each node reads the name in its peer's certificate, and refuses those that its view lists as removed, both as callers and as callees. Open connections are closed, feeds among them. The caller is told why, and logs it.
Every release has put the node's name there, so no certificate needs to be issued again.

Refusing at the removal's commit would have been wrong in three ways. The ledger may need the leaving voter for the change of members. The node may be the one that is answering `nodes remove`. And a load balancer still sends it questions.
So a voter is refused only once the record has its loss of the vote, and a node that was up gets 20 s. One that was down gets none.

**What is left.** A node that has just started takes every name until its view has the removal. `archive.key` and `wrapping.key` are shared by all nodes, and stay valid. [An attempt to rotate the first](../rotating-the-archives-key.md) failed.

**Tests.** `a_revoked_certificate_neither_calls_nor_answers`, `a_removed_nodes_keys_are_refused_under_any_name`.
