# A fund whose wallets were all left empty got no warning

**Found by.** An independent test of the audit, run by a model.

**How it showed.** The books had a `wallet` column, and one fund's cells were all empty. Only its sums were compared, and nothing said so. With one cell filled, the others were warned of.

**Cause.** Whether a file names wallets was worked out from each fund's rows, after the header was forgotten. Transactions had the same gap.

**Fix.** The answer and the certificate count such funds in `named_wallets.other_funds`, and warn, unless the user gave `--sum-wallets`.

Comparing such a fund wallet by wallet would have needed no new member. But each asset that its books lack would have become a break for each wallet, with other IDs in a register.

**Cost.** Such a certificate needs the fifth format.

**Test.** `a_column_of_wallets_that_a_fund_leaves_empty_is_warned_of`.
