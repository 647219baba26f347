# A subtotal beside an average was summed with its rows

**Found by.** An independent test of the fixes to books and negative balances, run by a model.

**How it showed.** Rows such as `Europe Total` had the sum of their values and a weighted price. They were read as ordinary rows, even under `--total-row drop`.

**Cause.** Against sums by chance, [every other column of numbers had to add up, repeat or be empty](subtotal-is-summed-with-its-rows.md). An average does none of those.

**Fix.** The other columns no longer matter if the row's label has a word for a total, or if the sum has too many digits for chance.

**Cost.** A ledger whose payment passes on the two receipts above it to the cent now needs `--total-row keep`. A round subtotal beside an average, under a bare label such as `Europe`, is still missed.

**Test.** `a_subtotal_is_found_beside_an_average`.
