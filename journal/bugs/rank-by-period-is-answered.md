# A filter on a rank by day was answered

**Found by.** [Two independent reviews](../check-of-the-rules.md), before any release had the fault.

**How it showed.** `dense_rank() over (order by time::date)` with `<= 3000` asks for the first 3,000 days. 0.6.0 refused it, and [the five rules](../five-rules-for-periods.md) answered it as so far.

**Cause.** Every rank passed for a count of rows.

**Fix.** A rank by anything but a bare block or time is a label, which no filter may use until its table is closed.

**Test.** `no_spelling_of_a_limit_past_the_watermark_is_answered`
