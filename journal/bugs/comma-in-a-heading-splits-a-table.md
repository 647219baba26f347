# A comma in a heading split a table of semicolons

**Found by.** An independent test of the clients, run by a model.

**How it showed.** `Symbol;Price, USD` above `A;1,5` was cut at its commas, so the column `usd` had 5.

**Cause.** The delimiter was the one that gave the most headings, and a comma won a tie. The rows had no say, and a first line `sep=;` was skipped without being obeyed.

**Fix.** If a second delimiter gives several headings, the rows are read under both. The one that fits is taken. If both fit, commas that are all within numbers are no delimiter. Otherwise the table is refused until it has a `sep=` line.

**Cost.** Such a table is read twice.

**Test.** `a_comma_in_a_heading_is_no_delimiter_where_the_rows_show_another`.
