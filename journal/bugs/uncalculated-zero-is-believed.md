# A library's placeholder 0 was read as an amount

**Found by.** An independent test of the fixes to files and the console, run by a model.

**How it showed.** XlsxWriter saves 0 for `=2500*2`. With manual calculation, or with a formula that had a result above the
header, that 0 was read and wrong books agreed.

**Cause.** Only `fullCalcOnLoad` marked a workbook as uncalculated, and a formula in any row vouched for its column.

**Fix.** Manual calculation with `calcOnSave` off marks it too, and only rows below the header vouch.

**Cost.** A spreadsheet's own file with both of those settings is refused if all formulas of a column that is read give 0.
The rows down to the header are read once more.

**Test.** `a_formulas_zero_is_no_result_in_a_workbook_that_is_saved_without_calculating` and
`a_formula_above_the_header_vouches_for_no_zero`.
