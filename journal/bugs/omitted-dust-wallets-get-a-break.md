# Rounded books got a break for leaving out wallets that round to zero

**Found by.** An independent test of the fixes to books and negative balances, run by a model.

**How it showed.** With `--sum-wallets --places 2`, books had twenty wallets of 1.003 as 1.00, and no rows for five of 0.004. They were right, and had a break. No release had this fault.

**Cause.** [The check against the wallets' own balances](rows-of-zero-hide-a-holding.md) took all wallets with no row for one term. Together the five round to 0.02.

**Fix.** If the named wallets' rounded balances alone give the books' sum, the others are read too, and each is rounded by itself.

**Cost.** Such a difference reads that asset's balance in every wallet of the fund.

**Test.** `rounded_books_need_no_rows_for_the_wallets_that_round_to_zero`.
