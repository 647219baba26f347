# `restore` left a register lost that its backup had

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A pack with a file of entries rotted, and the machines were lost. The register got 503 with the advice to restore a backup that has it, which was just what had been done.

**Cause.** A backup's files were unpacked only for a new archive.

**Fix.** Any restore or rehearsal takes from the backup each file that the archive cannot give. A file of entries is the same if its last entry has the same digest.
If it has grown since the backup, the backup's entries become one part and the rest another, which alone is lost. That needs the two to be of one history, so no restore may lie between them. Our first version asked that after the restore had left its own mark, and so never took them.
A rehearsal also gets the files that an earlier restore has left for the stores. That was a lead, and has no test.

**Cost.** None.

**Test.** `a_restore_and_a_rehearsal_take_from_the_backup_what_has_rotted_in_the_archive`, `a_file_of_entries_that_has_grown_since_the_backup_loses_only_its_later_entries`.
