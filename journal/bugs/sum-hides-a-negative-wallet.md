# A fund's sum hid a wallet's negative balance

**Found by.** It was a known issue of 0.7.0, by reasoning. Two independent tests, of the audit and of the index, each run by a model, then showed it.

**How it showed.** One wallet had paid 400,000 that it never received, and another held 900,000. Books that were 500 out agreed under a threshold, and neither the answer nor the certificate warned.

**Cause.** Only a row's own amount was judged, and a fund's stored sums know nothing of its wallets. No sum at all was judged while the fund owned the zero address.

**Fix.** A node [follows each wallet's balances once](../wallets-below-zero.md). A fund's row is marked `negative` if a wallet is below zero in that asset, in holdings, statements and both kinds of reconciliation. So no threshold sets its difference aside.
Wallets that add up to zero have no row, and are still counted. A replay checks the marks, and warns of what an earlier certificate hid.

**Cost.** A node's first question about a fund read all its wallets' legs, until [that was mended](each-node-traces-every-fund.md). Certificates that count a negative balance of a fund need the fifth format.

**Tests.** `a_funds_sum_hides_no_wallets_negative_balance`, `a_replay_finds_the_negative_balance_that_a_sum_hides_and_refutes_a_false_mark_or_count`, and every random question of the model of holdings.
