# `backup` and `restore` passed while only the stores had part of the query log

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** An object of the log rotted in the archive, behind 2,200 newer ones. `backup` exited 0, a planned `restore` asked for no consent, and the two whole copies on the old disks were shut out.

**Cause.** `backup` read only the newest 2,000 objects, and `restore` read none.

**Fix.** Both read them all. `backup` has the damage mended, and `restore` refuses without `--accept-missing-blocks`.

**Cost.** Both take as long as downloading the log. `restore` cannot ask the old stores, so it also needs that option for an object which they lost too.

**Test.** `a_backup_mends_an_object_however_many_came_after_it`, `a_restore_refuses_to_shut_out_the_only_whole_copies_of_the_query_log`.
