# A title that scaled the amounts, and hidden rows, went unnoticed

**Replaced.** The guess that this entry describes is gone: see [files that fail closed](../files-that-fail-closed.md).

**Found by.** A model's reading of the code and the manual, for the list of known bugs. It had not been run.

**How it showed.** Books under `Amounts in thousands` were read as written, with only a note of the skipped line. A
workbook's hidden rows counted like any others.

**Cause.** Titles were never read, and calamine does not tell which rows are hidden.

**Fix.** A title of books with a common wording of scale is refused, and so is a hidden row of the table that holds a value:
a filter that was left on and a row that was put aside look the same, so neither reading nor skipping it is safe.

One case has no fix. A spreadsheet saves 1234567890123456789 in CSV as 1234567890123450000, and that text is also a true
amount of a token with 18 decimals. Nothing in the file tells them apart. A reconciliation shows such a row as a break.

**Cost.** Workbooks with a filter left on must be saved without it. The wordings are a list, mostly English, so another
passes as before, with its line reported.

**Test.** `a_title_that_scales_the_amounts_is_refused` and `a_hidden_row_of_the_table_is_refused`, both seen to fail.
`known_issue_digits_that_a_spreadsheet_saved_as_zeros_are_not_noticed` shows what is left.
