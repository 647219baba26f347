# A filter on `as_of` was cut at the bound, and called final

**Found by.** An independent test of this round's fixes, run by a model.

**How it showed.** With `at` in the middle of the year, a monthly statement with no end and `where as_of < '2026-01-01'` gave half a year, as final.

**Cause.** `as_of` is text, so the check of limits did not know that it stands for a time.

**Fix.** It is a label of the call's time. It may be shown, sorted and grouped by, and a filter on it needs a closed call, or the figures so far.

**Cost.** Such a query must name its end in the call.

**Test.** `a_filter_on_an_intervals_name_needs_a_call_that_names_its_end`.
