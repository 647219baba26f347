# Short tables were refused for a total that they did not have

**Found by** an independent test of the fixes for totals, run by a model.

**How it showed.** An own table with the rows `Oak,2025` and `Total Return,2025` was refused. So was a journal of one day whose first line was the sum of the other two. 0.5.0 took both.

**Cause.** A labelled row that repeats the figures above it [counts as the total of one row](own-table-counts-its-total-twice.md), and here the year was the only figure.
And [a date that every row has counted as none](dated-total-is-counted-twice.md), so a journal's line looked as bare as a total.

**Fix.** A repeated year is no total, if its heading speaks of years or its label is a usual name of funds. Under the heading `Fund`, such a name may repeat any figure. In a table with a journal's headings, a dated first row that is filled like the others is a line,
unless it has a word such as `Sum` or `Consolidated`. To drop either rule was rejected, since `Total assets,2025` and a dated total above a list of funds would be counted twice again.

**What cannot be fixed.** A dated total at the top of such a journal, under an unknown label, has the form of an entry's first line, and is counted
(`known_issue_a_dated_total_under_an_unknown_label_passes_for_a_journals_first_line`). A last line that is the sum of all others is still refused, since totals mostly stand there.

**Test.** `a_repeated_year_or_the_first_line_of_an_entry_is_no_total`.
