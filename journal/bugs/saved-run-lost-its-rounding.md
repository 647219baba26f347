# The rounding of transactions left no trace in a register or a package

**Found by** an independent test of the audit features of 0.7.0, run by a model.

**How it showed.** A ledger in whole coins was short by 120,000 in value, and its package had no warning. Past the threshold, `reconcile` said that the small differences were saved as breaks, and saved none.

**Cause.** A run counted and saved only rows, and the rounding of transactions is in the bridges.

**Fix.** Each bridge's rounding is one more difference of the run. It is counted as set aside, or saved as a break of the kind `rounding`.

**Cost.** None. A run that 0.7.0 saved lacks it until it is saved again.

**Test.** `the_rounding_of_transactions_is_warned_of_and_is_a_break_once_it_reaches_the_threshold`.
