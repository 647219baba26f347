# `block / 2100 <> 1` was answered before block 2099

**Found by.** An independent test, run by a model. It was listed as a known issue in 0.5.0.

**How it showed.** With W below 2099, a total under this filter was certified, though the same period written as `block / 2100 = 0` was refused.

**Cause.** The check of limits past W skipped every `<>` and `NOT IN` in a filter, since those only leave rows out. But to leave out a whole later period
is to end the one before it.

**Options.** Judging `<>` as `=` is judged would refuse "all but this month", which sets no end past W, and `block <> 9999`, which names no period.
Refusing it outright, as a plain limit past W is, would refuse a table that another condition has closed.

**Fix.** If a filter leaves out a value of a form of a block or a time, and that value begins later than just after W, the table must be closed.
A date that means "no end", and the clock, are exempt, as they are for a default.

**What is left.** A label such as `to_char(time, 'Mon YYYY') <> 'Jan 2026'` has no order, and [needed another fix](later-period-left-out-by-its-label.md). An
end that is written only as a scale, a count of rows or a look back is answered.

**Cost.** `extract(year from time) <> 2030` now needs a limit on the block beside it. The refusal names one.

**Test.** The last group of `past.sql`, in `no_spelling_of_a_limit_past_the_watermark_is_answered`. Ten of its eleven queries were answered before.
