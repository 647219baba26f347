# A movement hid a wallet that left below zero beside another

**Found by.** An independent test of the later fixes, run by a model.

**How it showed.** Two wallets left a fund in one block, with -400 and 900. The statement was marked, but its movements had one row of 500, with no mark and no warning.

**Cause.** A row that is no transfer is the sum of the wallets that join or leave in its block, and only its own amount was judged.

**Fix.** The wallets behind such a row are [judged as a fund's are](../suspects.md), for the row's tokens, if there are several or the fund has the zero address.

**Cost.** A page with such rows reads those wallets' balances once more. Wallets whose sum is exactly zero have no row, so only the statement warns of them.

**Test.** `a_negative_balance_is_marked_unless_it_has_the_zero_addresss`, and the model's random lists of movements. `known_issue_wallets_that_leave_together_with_a_sum_of_zero_have_no_movement_to_mark` shows what is left.
