# A hidden sheet was reconciled in place of the visible one

**Found by.** An independent test of the fixes to files and evidence, run by a model.

**How it showed.** The visible sheet had the unknown heading `Qty`, and a hidden one had last month's books. Those were
reconciled, with no break and no word of the sheet.

**Cause.** The only sheet with a header was taken, hidden or not. Likewise a row with its height set to 0 did not count as
hidden.

**Fix.** A hidden sheet is read only if it is named, and the refusal says what the visible ones lack. A row with a set height
of 0 is refused as a hidden one is.

**Cost.** A workbook whose only table is hidden needs `--sheet`.

**Test.** `a_hidden_sheet_is_read_only_if_it_is_named` and `a_row_with_no_height_is_hidden`, both seen to fail.
