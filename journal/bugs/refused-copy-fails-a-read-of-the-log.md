# The query log could not be read if the archive would not take a copy back

Found by a reading of the log's second copies, by a model.

**How it showed.** In a test, the archive had lost the log's pieces and took no writes. A reading lacked their entries, though the stores gave every byte.

**Cause.** Putting a copy back was part of reading it, and its error was the read's.

**Options.** Ignoring that error everywhere is one line. But `backup`, `check` and a collector rely on the archive having what they have read.

**Fix.** Those three use `Objects::mending`, which still fails. A reader gets the bytes, and the copy is put back later.

**Cost.** None.

**Test.** `a_copy_that_the_archive_will_not_take_back_is_read_all_the_same_and_fails_a_check_and_a_backup`.
