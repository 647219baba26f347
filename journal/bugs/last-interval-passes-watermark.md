# The last balance was held until an end past W, and certified

**Found by.** An independent test of the fix of `period-end-in-arithmetic-passes-watermark`, run by a model.

**How it showed.** With END past W, `sum(balance * (coalesce(next, END) - block))` was certified, and changed once W had passed END. So did
`order by greatest(block - END, END - block) limit 1`, an END that is the sum of a `UNION ALL`, and one that is listed below three that mean "no end".

**Cause.** A default was judged only in a comparison or a function that turns. Two forms of a position were not compared with each other.
Lists other than `VALUES` were not added up, and were tried by four items.

**Fix.** A difference between a position and "a position or a written end" is a limit if that end lies past W and short of "no end". A form that falls
is followed until it meets one that rises. The fix of `closed-periods-are-refused` tries each row, and adds lists up.

**Cost.** Such a query needs an end within W, or a plain upper limit.

**Open.** An end passes if both sides are multiplied by data, as in `greatest(0, amount - amount * block / 600)`: samples do not know that two mentions
of data are one value. So does an end that is counted out by `row_number()`, summed from a series or put at a distance from `max(block)`.
A later independent test, run by a model, found more. Only "end minus start" is judged, so `coalesce(next - block, END - block)`, the same as a `CASE`,
and `-block + coalesce(next, END)` pass. So does a sum of listed lengths that a join repeats, that has 600 items, or that runs in another order than the list's.
Of these I tried to mend none.

**Test.** `lengths_totals_rates_and_last_intervals_are_judged_by_the_end_that_they_give`. What is open:
`known_issue_an_end_that_is_multiplied_by_data_or_counted_out_by_row_numbers_is_refused` and
`known_issue_a_last_interval_is_refused_however_its_length_is_written`. The sums have no test.
