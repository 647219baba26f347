# An average balance was certified before its period was over

**Found by.** A review of 0.4.0's known issues, run by a model.

**How it showed.** A wallet got 1,000 at block 100 and paid it out at block 2000. With W at 1279, `sum(flow * (2100 - block))` was certified as
2,000,000. The period's figure is 1,900,000. Three spellings with `lead` did the same.

**Cause.** The check allowed arithmetic on a block unless it matched a known pattern of an end. This sum has no comparison, clamp or default.

**Fix.** [A list of the uses that are allowed](../watermark-rule.md). Any other needs a plain upper limit on its table.

**Test.** `an_average_balance_is_refused_until_its_period_is_over`, and `a_query_that_is_certified_before_its_end_gives_the_same_rows_after_it`.
