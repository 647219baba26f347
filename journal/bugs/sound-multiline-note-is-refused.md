# A rightly quoted note of two lines was refused

**Found by.** An independent test of the fixes to files and evidence, run by a model.

**How it showed.** A note with a comma and a line break, before the columns of blocks, was called a quotation mark that is
not closed. 0.3.0 had read it.

**Cause.** The fix for stray marks took the note's last line, with the row's own later cells, for a second row: it had three
cells and a number.

**Fix.** Such a line counts as a row only if the closing mark would stand in a column of notes, and, in a file whose rows all
have an address, only if it has one.

**Cost.** None.

**Test.** `a_quoted_note_may_have_commas_on_several_lines`, seen to fail. The three `no_slip_changes_` tests still pass.
