# Two ditto marks shifted a row whose line ended with a comma

**Found by.** An independent test of the fixes to files and evidence, run by a model.

**How it showed.** Every line of a funds file ended with a comma, and one row had `",",` in two notes. Ownership from 500 to
900 was imported as from 900 on.

**Cause.** The marks joined two cells. Only a row with fewer cells than there are headings was suspected, and the empty cell
at the end made up the count.

**Fix.** A row that ends in an empty cell is held against the header as it is written. Marks around a delimiter, or a mark
that closes where a cell starts, are refused in any row whose last column is empty, which covers a header without the comma
too.

**Cost.** A rightly quoted note that both starts and ends with the delimiter is refused in such a row. Its bytes are those of
the slip.

**Test.** `ditto_marks_side_by_side_are_refused_whichever_lines_end_with_a_comma`, seen to fail.
