# Commands that failed left reservations behind

**Found by** a reading of the code, by a model.

**How it showed.** A `set-archive` that its roll call refused had already written `made-for` in the new place. A `restore --rehearse` that failed kept packs from being deleted, and did not name the archive that held them.

**Cause.** Both wrote before their last step that could fail.

**Fix.** `made-for` is written after the roll call. A rehearsal that fails empties its list of packs. It names its archive before it reserves any, in case it is killed.

**Tests.** `the_archive_of_a_running_cluster_is_not_left_behind` and `a_restore_that_fails_at_its_last_files_can_be_run_again_and_one_that_has_ended_cannot`.
