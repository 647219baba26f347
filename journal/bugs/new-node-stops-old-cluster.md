# One upgraded node stopped a cluster of 0.3.0

**Found by** an independent test of upgrades under load, run by a model, before any release had the fault.

**How it showed.** One node of a running cluster was restarted with the new program. The old leader committed its request, which had the
fourth format, and every old member stopped at it.

**Cause.** The ledger's format had changed, and the name of the protocol between nodes had not, so the two versions connected.

**Fix.** The protocol is now `ledgerproof/3`, which the nodes' names in each call needed anyway. Nodes of the two versions do not connect.
