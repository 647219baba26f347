# When a request's sender is confirmed

*Partly reversed: with [stored-formats](stored-formats.md), a restore no longer has to fit in one request.*

**Problem.** The token and the view were confirmed when a request's head arrived, and the body was read afterwards. A client
chooses how long that takes. An admin who held `PUT /v1/users/NAME` open could finish it after being removed, and get a new
admin's token. The view also counted as a reader's, so an upload that never ended would have kept replaced files from being
collected on every node.

**Decision.** Before the body, the token is looked up in the node's own view, only to keep strangers' bodies out of memory. The
confirmed read comes after the body, so a request still costs one. A time limit on bodies was the other way. It would have
shortened both windows without closing either, and refused a large import over a slow link.

**A refused body is read and dropped, for up to a minute.** Closing at once was enough for `curl` and the command line, which
read while they send. Python's `http.client` sends everything first, and failed in the sending with no word of the limit.

**A removed node goes on answering.** Its answers start from a confirmed view like any other's, so they are right, and a revoked
token is dead there too. Refusing would only take away the time to move clients. Its `/readyz` already failed, which is what a
load balancer asks, but said that it had not joined yet. It now says that it was removed.

**A new token keeps an analyst's limit.** Adding a user again is how a lost token is replaced, and without `--fund` it showed the
analyst every fund. We first documented that. But forgetting an option must not grant anything, so the limit now stays until
other funds are given or the user is removed. An explicit `"funds": null` still lifts it, since 0.1.0's `/openapi.json` says
that null means all.

**A backup's download holds no view.** A client that stopped reading kept every node from collecting. A time limit, which SQL
exports have, would refuse a large backup over a slow link. Only pieces of the log under 256 KiB are ever replaced, so those are
read before the reply begins: at most one for each time that a node has started. The full ones are looked up as they are sent.

## Still weak

- A restore is one ledger request, so all versions of the registries must fit in 64 MiB. Nodes used to retry a larger one for
  ever. `init`, `restore` and `backup` now say so, but nothing warns at the import that passes the limit.
