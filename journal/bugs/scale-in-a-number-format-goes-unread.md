# A scale in a number's format went unread

**Found by.** It was a known issue of 0.5.0. A review of those, run by a model, doubted that nothing could be done.

**How it showed.** A workbook's cell that held 5 and showed `5k` was read as 5.

**Cause.** Formats were used only to find dates.

**Fix.** The pass over the workbook's XML notes the formats in each column of amounts. One that scales, or adds any words but a currency or a listed symbol, is text outside the table: the file is refused until the user names it.
Applying the scale was rejected. `#,##0,` shows a full amount in thousands, while `0"k"` labels one that is in thousands already, and the label may be in any language.

**Cost.** Right workbooks that only display thousands need `--ignore-text`.

**A wrong guess.** We thought that nothing could be done for a file's name or another sheet. [Something could](scale-in-a-name-or-on-a-cover.md).

**Test.** `a_format_that_scales_an_amount_is_refused_until_it_is_named`.
