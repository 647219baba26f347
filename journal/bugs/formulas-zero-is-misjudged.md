# A formula's 0 was misjudged in both directions

**Replaced.** The guess that this entry describes is gone: see [files that fail closed](../files-that-fail-closed.md).

**Found by.** An independent test of the fixes to files and evidence, run by a model.

**How it showed.** In a workbook that asks to be recalculated, a placeholder saved as the text `0` was read as an amount, and
wrong books agreed. A true result of 0 was refused, which 0.3.0 had read rightly.

**Cause.** Only the number 0 was taken for a placeholder, and always.

**What was weighed.** Any result in the workbook could have vouched for all its formulas. But some libraries take results
cell by cell, and a program may well supply those of one column only.

**Fix.** In such a workbook a formula's 0, as a number or as text, is a result if another formula of its column has a result
other than 0. Otherwise it is refused.

**Cost.** A second pass over the sheet, only if the workbook has that flag and formulas. A column whose formulas all truly
give 0 is still refused, and a writer that saves results for only some of a column's formulas is believed for the rest.
Nothing in the file tells those apart.

**Test.** `a_formulas_zero_is_a_result_only_if_its_column_has_another`, seen to fail.
