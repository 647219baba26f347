# A negative balance was certified with no warning

**Found by.** A review of the known issues, and a trial as an auditor, both run by a model.

**How it showed.** A `Transfer` that indexes its amount left its payer at about -10^48. A token that grew its balances with no event left a fund at -10.
Both were certified, and `verify` said nothing. The known issues called both impossible to notice.

**Cause.** Every check asked whether the sum of the events was right. None asked whether it was possible. The simulator's items moved between random
accounts, so negative balances looked normal in every test.

**Fix.** The row is marked and counted, and every interface warns. Both verifiers also find such rows in earlier certificates. [The decisions](../negative-balances.md) have their own page.

**Test.** `a_negative_balance_is_marked_and_warned_of_in_every_answer`, `a_negative_balance_is_warned_of_with_or_without_its_mark_and_a_false_mark_is_rejected`.
