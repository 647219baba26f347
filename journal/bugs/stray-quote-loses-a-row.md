# A stray quotation mark swallowed a row

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** Two neighbouring rows of a funds file had a ditto mark in an ignored notes column before the address. The
import exited 0 with two of three wallets, and the fund's certified balance was 500, not 700.

**Cause.** The two marks made one quoted value of the end of one row and the start of the next. The guard looked for a row
only in the value's later lines, and neither half of a row looks like one.

**What was weighed.** Refusing all malformed quoting would refuse a note such as `"a, b" she said`, which is read rightly.
Looking for a row in the value's first line too would refuse a note that starts `1,000,000` and has a second line.

**Fix.** `import/src/quotes.rs` also judges the row as it is written, once the header is known. It is refused if two of its
lines would each be a row, or if its quoting is malformed and has taken in a line or left the row short of cells. That also
covers a mark that is never closed in the last row, which swallowed `to_block`.

**Cost.** Rows with a quotation mark are scanned again. This was not timed.

**Test.** In `crates/import/tests/files/slips.rs`, `no_slip_changes_a_funds_file` and its two siblings put each of a dozen
slips in each cell, with the columns in many orders and four ways of saving. Before the fixes of this kind, 5,996 of those
53,680 files were misread, and now none is. `quotes_that_take_in_a_row_or_a_cell_are_refused_and_notes_are_not` has the
single cases. All were seen to fail.

The first version of the fix still misread 146 of those files. With the notes in the first column the swallowed value ends in
its line break, which that version trimmed away before it looked for one. The second still misread 48: a ditto mark in a
file's very last cell read as an empty `to_block`. It is now kept as text.
