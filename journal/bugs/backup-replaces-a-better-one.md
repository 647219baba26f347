# A failed `backup` replaced the last copy of a register

**Found by** an independent test of the operator's tools, run by a model, by reading.

**How it showed.** The file at `--out` was replaced before the command failed for files that it could not read. So a nightly job would overwrite the only backup that had them.

**Cause.** Saving whatever can be saved was right while a backup only named the archive, and stayed so when it came to hold the registers.

**Fix.** If the new backup lacks a file that the old one has, or the old one cannot be read, the new one is saved beside it as `NAME.incomplete`.

**Cost.** The old file is read in that case.

**Test.** `a_backup_that_lacks_a_file_of_the_registers_replaces_none_that_has_it`.
