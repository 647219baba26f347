# Books agreed although the assets were in other wallets of the fund

**Found by.** A trial of 0.6.0 as an auditor would use it, run by a model.

**How it showed.** 8.5 million of a hot wallet was booked under cold storage. The certificate had no break and no warning. A file of transactions could not have a wallet column at all, so users ignored it.

**Cause.** The index has only funds' sums, so the books' wallets were added up. The manual said so, and nothing in the answer did.

**Fix.** A fund whose rows name wallets is [compared wallet by wallet](../comparing-by-wallet.md), in balances and in transactions. `--sum-wallets` asks for sums. `named_wallets` says which was done, in the answer and the certificate.

**Test.** `balances_are_compared_by_wallet_unless_their_sums_are_asked_for`, `transactions_are_matched_by_wallet_unless_their_sums_are_asked_for`, and those in `matched/by_wallet.rs` of the evidence tests.
