# A conditional format scaled an amount unnoticed

**Found by.** An independent test of a review's leads, run by a model.

**How it showed.** A sheet showed 0.9 through a conditional number format, its cell held 900, and the books agreed with a chain that had 900. The same format on the cell itself was refused.

**Cause.** The survey of a workbook passed over the styles of conditional formatting on purpose, so as not to take them for cells' styles.

**Fix.** Each number format that a rule could give a cell of the amounts goes through the same check as a cell's own. That includes the rules in Excel's extension list. No condition is worked out, since it may be any formula.

**Cost.** A scaling rule that applies to no cell is refused too, until it is named.

**Test.** `a_conditional_format_that_scales_an_amount_is_refused_until_it_is_named`.
