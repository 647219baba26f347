# Clients refused a member that had been moved as the manual said

**Found by** an independent test of 0.3.0, run by a model. Only the name of its finding was kept, so the case here is rebuilt from that.

**How it showed.** The manual said to change a member's address. It rejoined the ledger under its new `host`, and every client that
checks certificates refused it.

**Cause.** A node's certificate names the host that it had when the certificate was issued. Nodes check a fixed name, so the cluster
noticed nothing. Only the three steps of `rotate-credentials` issued another, and `cluster.json` kept the old address even then.

**Fix.** `ledgerproof reissue` gives one node a certificate for its present host, and updates `cluster.json`. A node cannot do that
itself, since it does not hold the authority's key. A query node that would show clients a certificate for another host does not start,
and says what to run.

**Cost.** A query node that was moved under 0.3.0 needs `reissue` at the upgrade, unless it has `client_keys`.

**Test.** `a_member_starts_under_another_host_only_with_keys_that_clients_accept_there`.
