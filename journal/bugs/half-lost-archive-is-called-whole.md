# An archive that had lost only its older objects was called whole

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A deletion of the archive was interrupted after it had taken the marker. The operator ran `set-archive`, waited for `archived through W` as the manual says, and gave up the disks. All 20 marked entries of the query log were gone. Other runs lacked blocks, sign-offs or the record's first entries.

**Cause.** A repair began only if the newest piece of some kind was absent, since those go first when an archive is lost or put back. A deletion in order of name takes the oldest first.

**Fix.** If `set-archive` has to make the marker again beside a record, it leaves a note in the archive. A member that starts or has had a problem with the archive looks for that note, and so does whoever would call the archive whole. The first to find it has the cluster compare everything.

**Cost.** `status` makes one more request to the archive, and one more read of the ledger.

**A second find.** I first wrote the note after the marker, and knew of the moment between them. An independent test of the fix, run by a model, had the bucket fail just there, and the second run of the command then left no note.

I then wrote the note before the marker, and eleven tests failed: a folder with no marker cannot be opened at all, which is what keeps nodes off a place that is not mounted. Now every `set-archive` that keeps the place leaves the note, so a second run does too.

**Test.** `the_disks_may_go_once_status_vouches_for_an_archive_whose_deletion_was_interrupted`.
