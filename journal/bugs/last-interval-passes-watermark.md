# The last balance was held until an end past W, and certified

*This fix was replaced by [a list of allowed uses](../watermark-rule.md). All that it refused still is, and some that it answered now needs an upper limit.*

**Found by.** An independent test of the fix of `period-end-in-arithmetic-passes-watermark`, run by a model.

**How it showed.** With END past W, `sum(balance * (coalesce(next, END) - block))` was certified, and changed once W had passed END. So did
`order by greatest(block - END, END - block) limit 1`, an END that is the sum of a `UNION ALL`, and one that is listed below three that mean "no end".

**Cause.** A default was judged only in a comparison or a function that turns. Two forms of a position were not compared with each other.
Lists other than `VALUES` were not added up, and were tried by four items.

**Fix.** A difference between a position and "a position or a written end" is a limit if that end lies past W and short of "no end". A form that falls
is followed until it meets one that rises. The fix of `closed-periods-are-refused` tries each row, and adds lists up.

**Cost.** Such a query needs an end within W, or a plain upper limit.

**Test.** `lengths_totals_rates_and_last_intervals_are_judged_by_the_end_that_they_give`.

## Other spellings of the same ends

**Found by.** Later independent tests of SQL, run by a model.

**How it showed.** With W = 511 these were certified: `coalesce(next - block, 600 - block)`, the same as a `CASE`, `-block + coalesce(next, 600)`,
`greatest(0, amount - amount * block / 600)`, an end of `300 * row_number()` over two listed rows, and `block - 2000 < 2000 - block`.

**Cause.** Only "end minus start" was a last interval. Two mentions of a column were not known to be one value. A row's number counted as data.
A comparison took two forms of one table's position for neighbours.

**Fix.**
- A sum or a difference of two positions remembers what it is for an empty interval. A form that stands in for it, within the sum or for its NULL,
  is a limit if it has still to reach both that value and zero.
- A column of data is a named factor. Where all operands have the same factors, the call is judged once more without them, by the same code.
- `row_number()` over rows that are shown to exist is a series.
- Two forms that are compared are followed until they meet, if they go opposite ways or are straight lines in one row's block.

**Cost.** Such a query needs an end within W, or a plain upper limit. That includes a fee which is capped at its principal, if the cap is met
within 20 years; `amount * least(1, ...)` needed one before. `coalesce(next + 100, 600) - block` is now answered, as its equal
`coalesce(next, 500) - block + 100` was. Before the change I recorded the verdicts on 454 queries, and added 130 while I tried to break it.
Of the 377 that were answered and that I took to be right, one is now refused: it gives years until 2026 in place of an interval's days.

**What I first got wrong.** Taking factors out refused a capped fee over a closed period, `least(amount, amount * least(block, 400) / 600)`,
since samples follow a form through its clamp. So nothing is taken out beside a clamp that stops the position, nor under a `CASE` or a `FILTER`.
I also began with "the stand-in reaches zero past W", which would refuse `coalesce(next - block + 1000, 1400 - block)`, whose end is 400.

**Open.** In each pair the first ends past W, the second must be answered, and only the rows tell them apart:

| Passes | Is right |
|---|---|
| `case when n = 1 then 600 - block else next - block end`, where row 1 is the newest | The same, where `n` chooses between a gap and the blocks to maturity |
| `case when next is null then 600 - block end`, in a total of its own | The same, as the remaining term of what is still held |
| `300 * row_number()` over listed rows `where k < 3` | The same `where k < 2` |
| `case when c then least(amount, amount * block / 600) end` | The same, where the column `c` is `block < 400` |

These could be told, and are not: `(block - 2000) - (2000 - block) < 0`, which counts as a distance between neighbours; a factor that is a quotient
or a sum of two columns, unless a subquery names it; an end that is summed from a series or put at a distance from `max(block)`; and a sum of
listed lengths that a join repeats, that has 600 items, or that runs in another order than the list's. I did not try to mend them.

**Test.** `a_last_interval_is_refused_however_its_length_is_written`, `an_end_that_is_multiplied_by_data_or_counted_out_by_row_numbers_is_refused`,
`data_sets_no_end_if_it_differs_or_if_the_position_stops_in_time` and `a_comparison_of_two_forms_of_a_position_ends_where_they_meet`. What is open:
`known_issue_an_end_is_refused_where_only_the_rows_show_that_it_is_one` and `known_issue_a_difference_of_opposite_forms_of_a_position_is_refused`.
The factors and the sums have no test.

**Also open.** An independent test of SQL, run by a model, found that `coalesce(next, 600) - nullif(block, 511)` is certified while W is exactly 511. A length is
judged by its operands' values at W, and this one has none there. The test is `known_issue_a_last_interval_whose_start_is_null_at_the_watermark_is_refused`.
