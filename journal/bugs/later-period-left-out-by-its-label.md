# `to_char(time, 'Mon YYYY') <> 'Jan 2026'` was answered in December

**Found by** reasoning, when [the same filter on a year or a bucket](period-ends-where-a-later-one-is-left-out.md) was fixed.

**How it showed.** A total of "everything but January" was certified while December was still running. So it was with `NOT IN`, with `NOT LIKE '%2026'`,
with `year * 100 + month <> 202601`, and with `not (year = 2025 and doy = 365)`.

**Cause.** A period that is left out was judged by its order against W, and a label has none. A pattern was judged only up to its first wildcard. A year and
a part of it were judged apart, and each may be left out by itself.

**Options.**

| Option | Why not |
|---|---|
| Refuse every such filter until its table is closed | It takes "all but last January" with it, which BI tools write when a bar is excluded |
| Read the label back into a date | [The first check](../limits-fail-closed.md) did, and there is no end to the spellings |
| Look for the label among later days | One that is not found would be answered |
| Look for it among earlier days | Chosen. One that is not found is refused |

**Fix.** A label that is made from one column keeps its formula. That is evaluated at W, just after it, and at 8,000 earlier midnights or blocks. Unless each label
that is left out is among the results, the table must be closed. A whole pattern is tried in the same way, and so is an `OR` that narrows a period
that is not over by a part that repeats. A label with no formula may only be compared with another, with 0 or 1, or with text that has no digit.

**Cost.** One evaluation of 8,002 values for each such condition. Some harmless filters now need a limit beside them: a past hour's label, a label that
is put together from several columns, and a period that is compared by `<>` with a column of the user's own table. The refusal names the limit.

**What is left.** A later period that is counted from data is still answered, as in `(block - first) / 600 <> 1` or `month <> last_month + interval '1 month'`.
Those have the forms of `step / 60 <> 1` and `day <> lag(day) + 1`, by which gaps are found, and a refusal would take those too. A label that has
come round within the samples, such as a year's last digit, passes as a month's name does.

**Test.** The last group of `past.sql`, of whose 29 queries 24 were answered. `unlimited.sql` has 19 more that must stay answered. It had
the filter of the title among those, and lost it. `known_issue_a_later_period_that_is_counted_from_data_can_be_left_out` shows what is left.
