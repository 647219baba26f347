# An end past W passed if it was written as a distance

*This fix was replaced by [a list of allowed uses](../watermark-rule.md). All that it refused still is, and some that it answered now needs an upper limit.*

**Found by.** An independent test of SQL on a chain of millions of events, run by a model. 0.3.0 has it too.

**How it showed.** With W on 1 January, a quarter's average balance by `greatest(0, date '2026-04-01' - block_time::date)` was certified, and so was
"the block nearest to 31 March" by `order by abs(...) limit 1`. The same questions with comparisons were refused.

**Cause.** Only comparisons were judged, and these functions hold one.

**Fix.** `least`, `greatest`, `abs` and `sign` of a position are judged by the point at which they turn. Every call carries *samples* of its value:
the arithmetic with one item of each list, or a default, in that one's place. The items of one row go together. A sample is evaluated at W
and on the way to "no end", and the call is a limit if the comparison within it changes. Data that is added counts as zero. After any other use
of data only the sample's zero is judged. An end that cannot be worked out, such as a recursive calendar's, counts as past W.

**What I first got wrong.** Only a single constant was judged. An independent test of the fix passed the same ends in `VALUES` and
`generate_series` (`listed-period-ends-pass-watermark`). Then only a difference with a list was followed, and the next test passed `-block + e`,
`1 - block / e` and a difference of epochs (`listed-end-passes-watermark`). A mark on each value that looks like a later end would not have done:
it misses a listed number of days, and refuses a listed price of 1,500. Generated arithmetic then showed two more holes: `sign` of a float is
another function, and a default was dropped where the constant before it met a position.

**Cost.** Such a call needs a plain upper limit beside it, even where it is only a result. A point that means "no end", or that reads the clock, needs none.
`closed-periods-are-refused` has the cost of lists.

**Limit.** See `last-interval-passes-watermark`. The distance between two positions counts as data here.
A turn that is made without these functions, as by ordering by a square, is not judged.

**Test.** `a_turn_is_refused_just_if_its_end_is_past_the_watermark_however_it_is_computed` generates the arithmetic.
`no_spelling_of_a_limit_past_the_watermark_is_answered` and `grouping_cyclic_parts_and_limits_from_data_are_answered` have more queries.
