# `resolve-conflict` printed the same lines for ledgers that differed

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One ledger had an import of tokens that the other lacked, and a fund had another wallet in each. The listings were
equal, so the operator had no change to make again.

**Cause.** The listing had no tokens, and gave a fund only its version and its number of wallets. Two ledgers reuse version numbers.

**Fix.** It has all that an admin can change: a digest of each fund and ABI, each token with its rule, and the nodes.

**Test.** `if_it_was_given_up_every_node_refuses_until_the_operator_keeps_its_ledger`. The script that found the bug needs older copies
to go on alone, which [they no longer do](older-copies-go-on-alone.md), so I reran it with their loss accepted. An independent review, run by a model, found that this
could not fail, since an accepted loss makes the versions' numbers differ. Its copy passes the older disks off as images: that shows the bug on 0.3.0, and not now.
