# An unquoted 1,100 became the blocks 1 to 100

**Replaced.** The guess that this entry describes is gone: see [files that fail closed](../files-that-fail-closed.md).

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** A row with `from_block` written as `1,100`, and its empty `to_block` left out, was imported as ownership
from 1 to 100.

**Cause.** When both halves fell into columns that are read, the row was refused only if it was too wide or the second half
began with 0.

**What was weighed.** Refusing every `100,600` would refuse sound files, which any program writes for a young chain.

**Fix.** The whole file decides. If any row leaves out its last cells, a full row may be a short one with a split number, and
is refused. If every row has all its cells, a split would have made one too wide.

**Cost.** A file with short rows must quote a true `100,600`. A hand-typed file in which every short row has a split number
is still misread: its bytes are those of a sound file.

**Test.** `a_block_may_be_split_wherever_rows_leave_out_their_last_cells`, seen to fail.
`known_issue_a_split_block_in_the_only_short_row_reads_as_two_columns` shows what is left.
