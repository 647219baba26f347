# A lost part of the query log failed every later `check` and `restore`

**Found by** an independent test that followed only the manual, run by a model.

**How it showed.** A piece of the log had rotted when the machines were lost. After the restore, `check` failed each time, which hid any new fault, and each planned restore needed `--accept-missing-blocks`. An archive that was lost while the log was past its share did the same.

**Cause.** Nothing told a loss that had been reported from a new one. [An earlier fix](check-is-clean-with-a-lost-log.md) had accepted that cost, so that no loss would go untold.

**Fix.** A check that has heard every store and former store notes in the archive what has no copy, and fails. Later checks list that apart, and `restore` passes it. Readers and `backup` name the period as before.

The note is an object of its own. In a round's books it would have gone on naming the loss after the piece had been put back.

**Cost.** Only one check's exit code tells of the loss, as it does of damage that was mended. `backup` goes on failing until it is given `--known-losses-until`. If the archive is lost, one more check fails.

**Test.** `an_object_with_no_copy_fails_checks_until_every_store_has_been_asked_and_stays_named`, `a_check_fails_only_once_for_what_was_lost_with_the_archive_past_the_share`.
