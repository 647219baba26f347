# `users add` succeeded while the archive was gone

**Found by** the first end-to-end test of an archive that is gone. No release has the archive.

**How it showed.** The node answered 503, as it should, and the command printed the new user and exited with 0.

**Cause.** When a reply is lost, the command line looks whether its change has been made: it tries the new token, or lists the users. That was proof while a commit was
the last step. But a change of users takes effect at its commit, so that a revocation does not wait for the archive. It can be seen while it can still be lost.

**Fix.** Status counts the changes that wait for the archive, and the command line takes what it sees for success only once that count is 0.

**Test.** `w_and_changes_wait_for_an_archive_that_is_gone_and_status_says_so`.
