# Rounding that added up to nothing had no warning

**Found by** an independent test of clearing and packages, run by a model, before any release had the code.

**How it showed.** Receipts of 1.4 and 1.6 were booked as 1 and 2, and saved with `--places 0`. The package had no break and no warning.

**Cause.** A saved run took its rounding from the bridges, which have only each asset's sum.

**Fix.** The matcher notes whether it has rounded anything off. A run keeps how many of each fund's assets had rounding that cancelled, and the package counts those among the differences that were set aside.

**Cost.** None. The threshold still sees only each asset's sum, since certificates sign that rule.

**Test.** `rounding_that_cancels_is_warned_of`.
