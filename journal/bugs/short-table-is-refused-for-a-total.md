# Short tables were refused for a total that they did not have

**Found by** an independent test of the fixes for totals, run by a model.

**How it showed.** An own table with the rows `Oak,2025` and `Total Return,2025` was refused. So was a journal of one day whose first line was the sum of the other two. 0.5.0 took both.

**Cause.** A labelled row that repeats the figures above it [counts as the total of one row](own-table-counts-its-total-twice.md), and here the year was the only figure.
And [a date that every row has counted as none](dated-total-is-counted-twice.md), so a journal's line looked as bare as a total.

**A fix that was undone.** 2dcd3b94 and 4d23e233 let a year or a usual name of funds repeat, and took a dated first row under a journal's headings for a line. We thought that only totals with unknown labels would pass.
An independent test of that fix, run by a model, then had `All Weather Total`, `Oak Total,2000` and a `Fund NAV` above its accounts counted twice. A wrong sum is worse than a refusal, so the refusal is back, and this is open.

**Tests.** `a_total_is_refused_though_it_looks_like_a_fund_a_year_or_a_journals_line`, `known_issue_a_fund_named_total_return_is_refused_as_a_total`.

**Since.** Such a table is still refused, but [`--total-row keep`](round-total-is-counted-twice.md) reads it as it is. Its cases moved to `a_total_is_told_by_an_exact_label_or_by_its_figures` and `a_total_is_told_by_all_its_columns`.
