# Books that said less cleared a break

**Found by** [an independent test](../independent-check-of-0.7.0-audit.md), run by a model. No release had it.

**How it showed.** In each case a package said `cleared`, although no figure had been corrected.

| The first run found | The second had |
|---|---|
| 600 booked under the wrong wallet | That token's `wallet` cell empty, while another row still named one |
| A row with a false hash, beside an unrecorded movement of its amount | The same books with no column of hashes |
| An invented row of 60 | That row on another date, and a threshold of 80 |
| Two rows with hashes, whose amounts were swapped | One total for the day, with no hash |
| Small differences of two funds, which reached the threshold together | One of the funds alone, with its row on another date |

The last two were found in the first fix, by [a later test](../independent-check-of-0.7.0-last-fixes.md).

**Cause.** A run kept its options, and whether each fund was compared by wallet. But the file itself can weaken the comparison, one asset at a time. And a difference that a policy set aside
covered only a break of the very same subject, of which the date is a part.

**Fix.** Such a break is `set_aside`. That holds for a wallet's break if a row of its asset names no wallet, and for one whose row had a hash if any row of its asset has none.
It also holds for any break of an asset in which a difference is set aside, if the policy has changed or the break was one only together with others.

| Rejected | Why |
|---|---|
| Set aside whenever more rows lack a hash | Adding the missing row to books with no hashes would never clear its break |
| Look only for a row of the same amount with no hash | This was the first fix. Rows can be summed or split |
| Set aside whenever the fund has a difference that was set aside | One spam token would keep every corrected break from clearing |

**What is left.** In the second case the `unrecorded` movement is still cleared, since a row now matches it. The row's own break stays in the package.

**Tests.** `books_that_leave_out_a_wallet_or_a_hash_clear_no_break_that_it_showed`, `a_row_that_moves_to_another_date_is_not_cleared_by_a_new_policy_that_sets_it_aside` and `a_small_row_that_was_a_break_only_with_others_is_not_cleared_by_another_date`.
