# A backup was neither kept nor used for a file of entries that a restore had split

**Found by** an independent test that followed only the manual, run by a model.

**How it showed.** A restore with no backup saved the beginning of a rotten file, and made its rest a lost file of its own. The next `backup` replaced the last copy of that rest, and a restore from a spare copy did not bring it back.

**Cause.** Both compared files by name, which is the number of entries before one. The rest had a name that the backup did not know. The split itself was new since 0.7.0.

**Fix.** Both compare ranges of entries, and `restore` cuts the wanted ones out of the backup's file.

**Cost.** None.

**Test.** `a_backup_is_kept_and_used_for_the_rest_of_a_file_that_a_restore_has_split`.
