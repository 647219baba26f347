# Subtotals with no exact label were summed with their rows

**Found by.** It was a known issue of 0.7.0. An independent test of a review's leads, run by a model, showed it with the labels that Excel writes.

**How it showed.** With rows such as `Oak Total`, a user's own table added up to 2,662 in place of 1,331, even under `--total-row drop`.

**Cause.** [The rules for own tables](../rules-for-own-tables.md) tested only six labels, and the first and the last row.

**Fix.** A row needs the user's choice if it is the sum of up to 16 rows just above it, or of all since the top, a total or a section's name.

| The plain rule | What goes wrong | Here |
|---|---|---|
| One column is enough | Every table that numbers its rows has 3 = 1 + 2 | Such a column is left out. The others must add up, repeat the row above or be empty, unless the row lacks a text that the one above has |
| Two rows or more | A group of one row has a subtotal too | One is enough if the label has the words of the cell above |
| Rows from any start | A long ledger nearly always has such a run | Only the starts above |
| Any such row counts | [Long ledgers of round amounts were refused for that before](empty-memo-is-taken-for-a-total.md) | Past 32 rows, a sum needs three more significant digits than the count of rows has. Or the subtotals must have half of the rows, in whole sections or named groups |
| `drop` takes them all | One may add up by chance | Several go only if a labelled total is the sum of the rest |

We first took any such row, and rewrote the test that a ledger passes. Its entry in this journal then showed that we were bringing an old bug back.

**Cost.** A short table of round amounts may now need `--total-row keep`.

**What is left.** A subtotal above its rows, as a pivot table may have. Searching both ways would often find a second, false candidate beside a true one. A lone, round subtotal in a long table is missed too.

**Since.** The rule [missed a subtotal beside an average](subtotal-beside-an-average.md), and [took a real row for a group of one](drop-takes-another-tables-row.md).

**Tests.** `a_row_that_is_the_sum_of_those_just_above_it_needs_the_users_choice` and `several_subtotals_are_dropped_only_if_a_labelled_total_shows_that_they_are_none_of_its_terms`.
