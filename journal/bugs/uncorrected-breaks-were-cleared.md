# Breaks that nobody had corrected were called cleared

**Found by** an independent test of the audit features of 0.7.0, run by a model, another that followed up the leads of a review, and a test of the console.

**How it showed.** In five ways, of which three reached a signed package.

| The later run | The break |
|---|---|
| Had an empty `wallet` cell, under `--sum-wallets` | A receipt in a stranger's wallet |
| Came after a nightly run with a threshold, and had the difference in another wallet | A wallet's balance |
| Had `--until` at the year's end | A row in the wrong period |
| Came after the wallet was taken out of the fund | That wallet's balance |
| Was of a closed period, which did not know a newer wallet | One that only the newer list found |

The reverse happened too. A row that was corrected exactly stayed `set_aside`, with no reason, if any other row of its token had no hash.

**Cause.** `cleared` was the default for a break that was no longer found, and each way to hide one had to be on a list.

**Fix.** [A break is cleared only on a witness](../cleared-needs-a-witness.md). The list is deleted. A run under older lists leaves a break as it was.

**Cost.** Corrections with no hash are set aside, and so is all that 0.7.0 cleared, until it is saved again.

**Test.** `whatever_the_books_the_options_and_the_order_of_runs_only_what_agrees_exactly_is_cleared`, `only_a_change_of_its_own_funds_wallets_keeps_a_break_from_being_cleared` and `a_nightly_run_is_no_witness_for_a_package_and_hides_none`.
