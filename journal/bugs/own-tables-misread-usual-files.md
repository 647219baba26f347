# A user's own table misread some usual files

**Found by.** An independent test, run by a model.

**How it showed.** Each of these gave a wrong answer with no error.

| The file | What happened | Now |
|---|---|---|
| A list of addresses with no heading | The first address became the heading | A heading of its column's own type is refused, unless it is a year |
| A last row labelled `Total` | Sums counted everything twice | It is refused |
| Dates such as `31/03/2026` or `5 Nov 2025` | They were text, and compared as text | The books' reader of dates reads them. If no date shows the order, they are refused |
| Prices of which most were `N/A` | The column was text, and `max` gave `N/A` | Such cells have no say in a column's type, and so are refused |

**Cause.** Whatever was not recognised was text, and the first row was always the headings.

A file of text alone was [dealt with later](own-table-loses-its-first-row.md). Reading `N/A` as NULL was rejected, since a sum would then leave out a failed look-up without a word.

**Test.** Both tests of `import/tests/files/any_table.rs`.
