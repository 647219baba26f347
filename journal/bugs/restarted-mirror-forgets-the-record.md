# A restarted mirror remembered nothing of the record

**Found by** an independent test, run by a model, before any release had it. The clue was a test of 0.4.0 that had been deleted with no successor.

**How it showed.** A token was revoked, and a store refused it. Then every node was stopped, and the three voters and the archive were put back to images
from before that. The store kept its disk. After the start, all four nodes accepted the token, and no conflict was raised. With the store left running, one was.

**Cause.** A mirror compared the record with its view, which is empty after a start. Its saved state is up to 2,000 requests old, and is dropped in silence if it is of
another history. 0.4.0 had a witness file for this, which went when the record came.

**Fix.** A mirror notes the generation and the record's last entry in a small file. After a start, it takes no state of another generation until the record has shown that entry,
so its store deletes nothing on the word of a ledger that went back. If the archive does not answer within 1 s, the mirror goes on, keeps the note, and looks again until it does.
Before, a running mirror also forgot its view for good in that case.

**What it leaves.** The note is not synced, and is up to 0.1 s old. A member that joins a later generation while it cannot reach the archive still gives up its log unchecked.

**Tests.** `a_mirror_that_has_restarted_notices_that_too_until_a_ledger_is_kept`, and the mutation `record-witness`.
