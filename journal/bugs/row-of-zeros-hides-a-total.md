# A row of zeros hid an own table's total

**Found by** [an independent test](../independent-check-of-0.7.0-audit.md), run by a model.

**How it showed.** Rows of 100, 200 and 300 were followed by `All,600` and `Check,0`. The table was taken, and summed to 1,200.

**Cause.** Only the first and the last row with figures are compared with the sum of the others, and the check was the last.

**Fix.** A row whose figures are all zero is passed over for that, as a note is. It is still read. No label was added.

**Test.** `a_row_of_zeros_hides_no_total`.
