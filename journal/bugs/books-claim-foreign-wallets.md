# Books agreed though they claimed others' wallets

**Found by** a trial audit, run by a model.

**How it showed.** The right total in a wallet that the fund never owned was certified. So were 14,000 that two funds booked against one wallet's
7,000.

**Cause.** The books' wallets were dropped once their rows were summed, and nothing looked across funds.

**Fix.** The first is [a break, and the second is shown](../books-and-wallets.md) by the import, the reconciliation and the certificate.

**Tests.** `an_entry_in_a_wallet_that_the_fund_does_not_own_at_the_block_is_a_break`, `a_shared_wallet_is_shown_and_one_that_is_not_owned_is_a_break`.
