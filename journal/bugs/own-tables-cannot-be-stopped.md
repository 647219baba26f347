# Files were read to their end after a hang-up

**Found by.** An independent stress test, run by a model.

**How it showed.** A request of 17 MiB brought 32 workbooks. The node was still reading them 40 s after its sender had hung up and lost the token. A thousand small requests made 570 threads.

**Cause.** A request is stopped by dropping its future, which does nothing while the handler blocks. The wait for a revocation was in the same task, so it blocked too. Books, funds and tokens were no different.

**Options.** Reading on another task would let the reply go, but not stop the work.

**Fix.** While [a body is read](own-tables-end-a-node.md), a second task waits for a hang-up, a revocation or the node's lack of memory, and halts the meter. Every row, and every pass over a column, has a checkpoint.
So do two loops whose time is a product: columns to ignore times headings, and the search for a stray quotation mark. Turns bound the threads.

**Cost.** A few reads of flags for each row. A sort of a file's rows, and the parsing of an ABI, are still finished first.

**Tests.** `reading_a_file_stops_at_a_hang_up_and_at_a_revocation`, `no_reader_goes_on_once_it_is_told_to_stop`.
