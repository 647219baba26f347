# A per mille sign was not seen, and a title's date was read in either order

**Found by** an independent test of the fixes to memory and books, run by a model, as leads.

**How it showed.** The title `Oak‰` passed. So did both `01/12/2025` and `12/01/2025` at 1 December.

**Cause.** We took the first for a quirk of titles. It was wider: every comparison of words dropped `‰`, and the signs of full width such as `％` and `￥`. So `Amount (￥)` was a heading of amounts, and `0‰` a plain number format.

**Fix.** Those count as signs of a unit, in the one list of them. A title whose date has two readings is refused with that cause.

Three like leads are no bugs:

- `Year-end books` passes at 30 June, since a financial year can end on any day.
- A number format with a currency or another token's symbol passes. It changes no digit, and the row names its own token.
- `as_of` is read in either order beside `--at`. The manual of 0.5.0 promises that, and `--at` says which is meant.

**Test.** `a_rate_or_a_currency_counts_under_each_of_its_signs` and `a_title_whose_date_could_be_another_day_is_refused`.
