# A copy was restored while the archive was only away

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The archive that the backup named was away for 3 s. `restore --archive REPLICA` exited 0 with a note. Two clusters then took changes, and a revoked token worked.

**Cause.** [Any place that could not be read passed for a finished move](restore-from-an-old-copy.md), on one look.

**Fix.** A place that fails or does not answer needs `--accept-older-copy`. Every place is looked at again after the 25 s of the roll call.
At first only an absent one was. An independent test then started the old nodes between the two roll calls, and lost a revocation.

**A wrong guess.** A folder that stayed unmounted still passed with a note, since it looks just like one that has moved. But the old cluster was then neither heard nor stopped.
Now every place that cannot be read needs that consent. So does one that was made anew and has no record, in `set-archive` too.

**Cost.** A backup from before a move needs `--accept-older-copy` once the old place is deleted.

**Test.** `an_archive_that_was_made_anew_does_not_vouch_for_a_copy`, `a_copy_is_not_restored_while_the_archive_is_only_away` and `a_copy_is_not_restored_if_the_archive_goes_on_after_its_roll_call`.
