# A round total was summed with its rows

**Found by.** It was a known issue. A review of those, run by a model, showed that ordinary labels were enough.

**How it showed.** An own table had 1,000,000, 2,500,000 and a last row `Consolidated,3500000`. Its sum was 7,000,000. So it was with `Group`, `Portfolio` and `Aggregate`.

**Cause.** [A total under an unknown label](own-table-counts-its-total-twice.md) needed four significant digits, since a row that added up by chance could only be moved. We wrote that a round one could not be told from a row. The file cannot tell, but its user can.

**Fix.** A first or last row that is the sum of the others is refused, whatever its label and digits, until `--total-row` keeps or drops it. [The other guesses are gone](../rules-for-own-tables.md#totals).

**Cost.** A table of 1, 2 and 3 needs `--total-row keep`. A subtotal among the rows is now found only by an exact label.

**Tests.** `a_first_or_last_row_that_is_the_sum_of_the_others_is_refused_whatever_its_label`, `a_total_is_told_by_an_exact_label_or_by_its_figures`.
