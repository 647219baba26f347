# A library's placeholder 0 was read as an amount

**Replaced.** The guess that this entry describes is gone: see [files that fail closed](../files-that-fail-closed.md).

**Found by.** An independent test of the fixes to files and the console, run by a model.

**How it showed.** XlsxWriter saves 0 for `=2500*2`. With manual calculation, or with a formula that had a result above the
header, that 0 was read and wrong books agreed.

**Cause.** Only `fullCalcOnLoad` marked a workbook as uncalculated, and a formula in any row vouched for its column.

**Fix.** Manual calculation with `calcOnSave` off marks it too, and only numbers below the header vouch. At first any result
did, and another test showed that `=" "` under the table was enough.

**Limit.** If a writer saves a true number for some formulas of a column and 0 for the others, the file is the same as one whose zeros are true.

**Cost.** A spreadsheet's own file with both of those settings is refused if all formulas of a column that is read give 0.
The rows down to the header are read once more.

**Test.** `a_formulas_zero_is_a_result_only_if_its_column_has_another`, `a_formulas_zero_is_no_result_in_a_workbook_that_is_saved_without_calculating` and
`a_formula_above_the_header_vouches_for_no_zero`.
