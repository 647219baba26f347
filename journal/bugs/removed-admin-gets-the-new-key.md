# A removed admin's backup had the key that replaced the old one

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** An admin asked for a backup, which had to wait for the query log. Meanwhile that admin was removed and the signing key was
rotated. The backup then came, with the new key.

**Cause.** The caller was checked against the ledger as the request arrived, and the backup was made from the ledger as it stood after the wait.

**Fix.** Before each part of a reply, the first included, the node [looks for a revocation](cursor-outlives-revocation.md) in its newest
view, which is no older than the backup's. I began to add a second check to the handler before I saw that this one leaves it nothing to catch.
A later test found that whole replies to SQL were left out, and they now end too.

**Test.** `a_removed_admin_gets_no_more_of_a_reply_that_has_begun`, which fails on 0.3.0.
