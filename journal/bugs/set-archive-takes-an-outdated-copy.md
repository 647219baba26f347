# `set-archive` takes an outdated copy

**Found by** an independent test of the fixes to restores, copies and the signer, run by a model.

**How it showed.** A move is undone without copying back, or its last sync is missed. `set-archive` exits 0, and deletes the copy's `moved-to`. A restore or a start on empty disks then revives a revoked token and lowers W.

In a second case the moved archive is lost and made anew. A restore from the old copy then needed no `--accept-older-copy`, and revived a revoked token with no word.

**Cause.** `restore` compared the copies' records, and `set-archive` had a check of its own, which asked only whether the new place has any record. The comparison in turn took a later place with a shorter record for one that had
no later changes.

**Fix.** Both commands call `moving::other_copies`. A place that the archive has moved to counts as ahead if it lacks any of this copy's record, since what has lost its past may have lost more.
`set-archive` takes `--accept-older-copy` too, for the operator whose new place is gone while the disks are whole. A rehearsal follows `moved-to`, but not the backup's place: a replica of a running cluster's archive is always behind,
and rehearsing it is the point of having one.

**Tests.** `a_move_to_an_outdated_copy_needs_consent` and `a_restore_refuses_an_old_copy_of_the_archive`.
