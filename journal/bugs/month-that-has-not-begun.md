# March's total was certified in February

**Found by.** A model's review of 0.6.0's known issues.

**How it showed.** With W on 1 February, `block_time >= '2026-01-01' and extract(month from block_time) = 3` certified 0. So did a period that is counted from data,
`(block - (select min(block) from blocks)) / 600 <> 1`.

**Cause.** The check took any part of a time that comes round again for harmless, and allowed anything to be left out unless a pattern showed that it lay ahead.

**Fix.** [Five rules](../five-rules-for-periods.md) replace those guesses. The hour is the only such part that an open table may be filtered by, and only a written period that is over may be left out.

**Test.** `a_month_without_its_year_and_a_period_that_is_counted_from_data_are_refused`.
