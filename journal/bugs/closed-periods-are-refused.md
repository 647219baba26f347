# Weights over periods that were long over got `past_watermark`

*This fix was replaced by [a list of allowed uses](../watermark-rule.md). All that it refused still is, and some that it answered now needs an upper limit.*

**Found by.** An independent test of the fix of `period-end-in-arithmetic-passes-watermark`, run by a model. That fix brought it, so no release has it.

**How it showed.** `sum(amount * least(1, greatest(0, (e - block_time::date)::numeric / (e - s))))` was refused for last year's months, if they came from a
series, a `UNION ALL`, `lead()` or more than 64 rows of `VALUES`. So were an accrual beside a listed total, 24 periods times 25 rates, and `year * 12 + month`.

**Cause.** Only a short `VALUES` was taken row by row, and `least` and `greatest` forgot even its rows. So the two mentions of `e` could be different
items, and that quotient turns anywhere. A listed total and too many pairs counted as ends that cannot be worked out. The month counted as zero.

**Fix.** Every listed item has a row (`plan/limits/rows.rs`). The columns of a `VALUES` or a union share theirs. Any other column of several items is a
list of its own, and so is the same item wherever it is named. Listed values are added up. Where a call has over 512 ways to combine its operands,
the rows with some column's least or three greatest items are tried. A cyclic part of a time counts as what it is at W. A series of days or months
ends with its last item, in plain limits too, and not with the end that is written for it.

**What I first got wrong.** I meant to pair each date with its true neighbour under `lead()`. That is needless: such a weight turns at its start or
its end, whichever two they are, as long as each is one item.

**Cost.** Up to 512 rows of a list are evaluated in each call, where it was 64.

**Limit.** Two lists are combined in every pairing, even if a join or a `CASE` ties them, so a start of one and a length of the other may be refused for a
pair that no row has. A recursive calendar still needs a plain limit. Beyond 512 ways, an end that only an inner row's sum gives is missed.

**Test.** `a_period_is_judged_by_its_own_start_and_end_wherever_they_are_listed` and
`lengths_totals_rates_and_last_intervals_are_judged_by_the_end_that_they_give`.
