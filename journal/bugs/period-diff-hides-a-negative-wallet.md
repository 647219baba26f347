# `period diff` hid a wallet's negative balance

**Found by.** An independent test of the fixes to books and negative balances, run by a model.

**How it showed.** A correction added a wallet at -400 to a fund that had closed with 900. Holdings marked the new 500, and `period diff` did not.

**Cause.** A restatement kept a line's mark only for a figure that was itself below zero.

**Fix.** A restated balance is also marked if its asset is overdrawn under either version of the lists. That is asked of the crossings and not of the line, since wallets that add up to zero have no line. A package's `openings.csv` has the same rows.

**Cost.** With `--statement`, all of an asset's restated balances are marked, whichever of them has the negative wallet.

**Test.** `a_restated_sum_hides_no_wallets_negative_balance`.
