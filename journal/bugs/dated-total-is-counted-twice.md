# A total with the table's date was counted twice

**Found by** an independent test of the clients, run by a model.

**How it showed.** An own table ended in `Consolidated,2025-12-31,4567.24`, the sum of its other rows. `sum(amount)` gave twice that. The manual says that such a row is refused under any label.

**Cause.** It had to have no date, and to add up in every column of numbers, even a year's.

**Fix.** A date that every row has counts as none, and one column that adds up in four digits is enough.
We first only left out columns with one value. An independent test got past that with a column of fees, and with one that numbered the rows.

**Test.** `a_total_is_told_by_all_its_columns`.
