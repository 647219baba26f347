# An end past W passed if it was written as a distance

**Found by.** An independent test of SQL on a chain of millions of events, run by a model. 0.3.0 has it too.

**How it showed.** With W on 1 January, a quarter's average balance by `greatest(0, date '2026-04-01' - block_time::date)` was certified, and so was
"the block nearest to 31 March" by `order by abs(...) limit 1`. The same questions with comparisons were refused.

**Cause.** Only comparisons were judged, and these functions hold one.

**Fix.** `least` and `greatest` of a position and a constant, and `abs` and `sign` of a position, are judged by the point at which they turn.

**What I first got wrong.** Only a single constant was judged. An independent test of the fix passed the same ends in `VALUES` and
`generate_series` (`listed-period-ends-pass-watermark`). A difference between a position and a list with a later end is now followed to these functions.

**Cost.** Such a call needs a plain upper limit beside it, even where it is only a result. A point that means "no end", or that reads the clock, needs none.

**Test.** `no_spelling_of_a_limit_past_the_watermark_is_answered`, with seven more limits.

**Still open.** The next independent test passed a listed end in `greatest(0, extract(epoch from e) - extract(epoch from time))`, `-block + e` and
`1 - block / e` (`listed-end-passes-watermark`). Only differences are followed, and an epoch is probably read as a number that means "no end".
