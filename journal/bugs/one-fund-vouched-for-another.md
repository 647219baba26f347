# One fund's rows vouched for another's

**Found by.** An independent test of the fixes to reconciliation and periods, run by a model.

**How it showed.** A fund omitted a payment of 5,000,000 and its return, on a day with one other row. Alone, its file was refused. Beside a fund with two net rows it exited 0, where 0.5.0 had shown both breaks.
In the same way, one fund's amount in base units let another's `5000000` whole tokens pass as immaterial.

**Cause.** The evidence for [daily netting](a-days-net-amount.md) and for [the unit](guessed-unit-makes-millions-immaterial.md) was added up over the file. But a file may join the books of several administrators.

**The wrong turn.** The first was known, and kept, so that right books with one net row would not be refused. That weighed a refusal, which one option ends, above a false agreement, which nobody notices.

**Fix.** Each fund must show both for itself. Asking what else passed for proof of netting gave three more cases:

- A row of zero. The rule was that no slip makes one, with an exception for transfers of zero. But books also have such rows for internal transfers and failed transactions. It now proves nothing, and the exception is gone.
- The sum of a day's receipts, beside an omitted round trip. No single transaction has that amount, so two such days proved each other. A day now counts only if receipts and payments remain once equal ones have cancelled.
- Another token's net rows. A row that hides a round trip without a trace needs the proof in its own token.

| Rejected | Why |
|---|---|
| Always asking for `--netting` | A year of net rows does show how it is kept, and 0.5.0 took it |
| Full proof in each token | Nearly every netted fund has a token with one net row, and would be refused |
| Breaks in place of the refusal | They would be false for right books, and do not name the option |

**Cost.** Right books of a fund with fewer than two telling rows need `--netting day`. So does the file that first showed the false breaks, whose script is [adapted](../patches/daily-net-rows-get-false-breaks.patch).

**What is left.** If a fund shows that it nets a token's days, its rows cannot show a round trip in that token. `--netting transaction` makes each a break.

**Test.** `one_funds_net_rows_do_not_vouch_for_another_fund` and the three before it, and `nothing_is_immaterial_by_a_guessed_unit_another_rows_price_or_in_small_parts`.
