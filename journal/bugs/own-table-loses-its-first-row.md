# A user's table of text lost its first row, and `9 USD` sorted after `10 USD`

**Found by.** An independent test, run by a model. Both were left over from [an earlier fix](own-tables-misread-usual-files.md).

**How it showed.** With a file of `oak` and `elm`, `select count(*)` gave 1. With `9 USD` and `10 USD` under a heading, `max` gave `9 USD`.

**Cause.** The first row was the headings unless it had a number, date or address. A number with a word was text.

**Fix, for headings.** We had concluded that nothing can tell such a file from one with headings. The file cannot, but the query can: whoever
names a column knows that the first row is headings. So if the file does not show it, the query is planned again with the columns renamed. If that changes nothing,
and the query does read the table, it is refused. A file shows its headings by words above typed values, by a stated type, or if most of them are usual ones such as `Fund Name`.

| Rejected | Why |
|---|---|
| An option that says whether there are headings | Required, it refuses every usual file of names. Optional, the default stays wrong |
| Looking for the heading among the query's words | `select count(*) as oak` would pass |
| Only asking whether the renamed query still plans | In `desk in (select desk from t)` the inner name then means the outer column, so a right query would be refused. Outer references are counted too |

**Fix, for units.** A number with a currency, a scale, a token's symbol, or any words that also follow another number of its column, now counts as a number in choosing the column's type, and is refused as one.
Dropping the unit was rejected, since a column may mix dollars and euros. `Fund 9`, `INV 11` and `1000 Cash` stay text. A lone `00` no longer makes a column of numbers text.

**Cost.** Two or three more plans for a query with such a table. `select *` of a file of text with unusual headings is refused.

**What is left.** A file with no headings whose first row reads like them, such as `Client` above `Supplier`, still loses that row.

**Test.** `numbers_with_units_are_not_left_to_sort_as_text`, `a_first_row_is_in_doubt_unless_the_file_shows_it_to_be_headings`, and "a table of text alone loses no row" in the console's `tools.test.js`.

**Since.** [One rule about the order of text](dates-sort-as-text.md) replaced the guess at what would sort wrongly, and its test.
