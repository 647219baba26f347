# A lost part of the query log failed every later `check` and `restore`

**Found by** an independent test that followed only the manual, run by a model.

**How it showed.** A piece of the log had rotted when the machines were lost. After the restore, `check` failed each time, which hid any new fault, and each planned restore needed `--accept-missing-blocks`. An archive that was lost while the log was past its share did the same.

**Cause.** Nothing told a loss that had been reported from a new one. [An earlier fix](check-is-clean-with-a-lost-log.md) had accepted that cost, so that no loss would go untold.

**Fix.** `check` and `restore` take `--known-losses-until`, as `backup` does. A first fix had the check note the loss in the archive by itself, and [that let losses pass unasked](noted-loss-passes-unasked.md).

**Cost.** The option must be given each time. The script that showed it is [adapted](../patches/lost-log-object-fails-checks-for-good.patch) to give it.

**Test.** `an_object_with_no_copy_fails_every_check_that_does_not_accept_it_with_every_store_up`, `a_check_fails_for_what_was_lost_with_the_archive_past_the_share_unless_that_is_accepted`.
