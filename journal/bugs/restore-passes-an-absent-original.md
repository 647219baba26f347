# A copy was restored while the archive was only away

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The archive that the backup named was away for 3 s. `restore --archive REPLICA` exited 0 with a note. Two clusters then took changes, and a revoked token worked.

**Cause.** [Any place that could not be read passed for a finished move](restore-from-an-old-copy.md), on one look.

**Fix.** A place that fails or does not answer needs `--accept-older-copy`. Every place is looked at again after the 25 s of the roll call.
At first only an absent one was. An independent test then started the old nodes between the two roll calls, and lost a revocation.

**What remains.** A folder that is unmounted for all that time looks just like one that has moved, which 0.5.0's manual says to restore with `--archive` alone. That still goes on with a note.

**Test.** `a_copy_is_not_restored_while_the_archive_is_only_away` and `a_copy_is_not_restored_if_the_archive_goes_on_after_its_roll_call`.
