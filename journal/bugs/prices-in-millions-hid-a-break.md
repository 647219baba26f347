# Prices in millions made a break immaterial

**Found by.** A review of 0.6.0's known issues, by a model.

**How it showed.** With `prices USDm.csv`, a break of 2,000,000 was immaterial under a threshold of 1,000.

**Cause.** Only words were checked for a scale, and no list of words is complete.

**Fix.** The figures are checked too. Every answer with prices has the value of all that was compared. A threshold above a tenth of it is refused until the user accepts it, and both verifiers reject a certificate that lacks that consent.

| Choice | Why |
|---|---|
| The larger of the books' total and the chain's | With the chain's alone, an emptied fund is refused where it should have breaks. An inflated side makes a break of its own |
| Totals, and not the larger side of each row | An amount in the wrong wallet would count twice |
| Negative balances and excluded tokens count for nothing | One false event of 10^48 would lift any threshold through the check |
| For transactions, the period's turnover | The closing balances are not what is compared |
| The value is attested | It rests on prices that are attested anyway, and a proof would list the price of every holding |

**Cost.** A small or dormant fund that is reconciled alone under a firm's threshold needs `--accept-threshold`. Four earlier scripts could pass on that refusal alone, so they are patched to give it.

**What is left.** A factor of 1,000 passes if the threshold is at most a ten-thousandth of the true value. One wrong price among right ones passes too.

**Test.** `a_threshold_above_a_tenth_of_the_larger_side_needs_consent` and `a_threshold_above_a_tenth_of_the_value_compared_and_a_days_net_amount_need_consent`.
