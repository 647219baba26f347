# A difference in a negative balance was set aside

**Found by.** A review of 0.6.0's known issues, by a model.

**How it showed.** The chain gave a fund -3 of a token, and its books had none. Under a threshold the books agreed.

**Cause.** The difference was classed by its size. But a negative balance proves that events are missing or misread, so the true difference could have any size.

**Fix.** Such a difference is neither `immaterial` nor `rounding`. `--exclude` still covers it, since anyone can send a fund a false token. In transactions the rule holds for every break of a bridge whose opening or closing balance
is negative. Both verifiers work that out from the amounts. The zero address is exempt.

| Rejected | Why |
|---|---|
| Letting `rounding` pass | A balance of -0.004 with no row would be set aside, though it proves as much as one of -4,000 |
| Judging the running balance within the period | A verifier cannot check it offline, and a flash loan's events may come in any order |

**Cost.** Rounded books that copy a negative balance have a break there. Exact ones agree, with the warning.

**What was left.** [A fund's sum could be positive while one of its wallets was negative](sum-hides-a-negative-wallet.md).

**Test.** `only_an_exclusion_sets_aside_a_difference_in_a_negative_balance` and `a_false_wallet_mark_or_consent_is_refuted`.
