# An archive that had gone back vouched for a stale copy

**Found by** reading the comparison of copies, as a lead, and then tried by a model.

**How it showed.** The archive was copied, a token was revoked, and the archive was put back to an image from before the copy. `restore BACKUP --archive COPY` asked for no consent, and the token worked.

**Cause.** The original was doubted only if it had no record at all. One that was merely behind the copy was taken for a place that a move had left.

**Fix.** A place that was left has a note of the move. One that is behind with no note has gone back, and needs `--accept-older-copy`. That is judged before its roll call only, since `--take-over`
then writes to the copy and compares again.

**A second lead was not real.** A rehearsal frees its reservation on any error, which might have been another's of the same name. Three rehearsals under one frozen clock showed that the losers stop
at the archive's marker, before they reserve or free anything.

**Test.** `an_archive_that_went_back_past_a_copy_does_not_vouch_for_it`.
