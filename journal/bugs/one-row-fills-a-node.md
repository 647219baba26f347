# One row of commas took 3.66 GiB

**Found by.** An independent stress test, run by a model, as two leads.

**How it showed.** An own table's first line had 120 million commas. In another, a cell of 60 MB was used as a regular expression, and the node ended.

**Cause.** Only a file that was read from disk had a limit on its rows. Each cell takes eight bytes in the CSV reader and eight more in the search for headings. A workbook can leave a gap of millions of cells, too.

**Options.** Checking a row once it is read comes too late, since the reader takes it in one call.

**Fix.** The CSV reader is given only 2 MiB for each row, beyond the empty lines before it. A row of any file may have 65,536 cells. An own table's cell may have 1 MiB, as text that a function builds may.

**Cost.** Small files with longer rows or cells are now refused. A spreadsheet has 16,384 columns, and 32,767 characters in a cell.

**Tests.** `a_row_or_a_cell_that_is_too_long_is_refused_at_its_line`, `empty_lines_are_no_part_of_a_row`.
