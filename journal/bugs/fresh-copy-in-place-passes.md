# A copy of a member's last 5 s passed for the original

**Found by** an independent test of the record, copies and the query log, run by a model. No release has the check that it got past.

**How it showed.** Four of five folders were copied, a user was added, and `cp -a` wrote the copies back over the files. The four answered
without the user, and did not wait for the fifth.

**Cause.** Overwriting keeps a file's time of birth, and the anchor is renewed only every 5 s. Its time of last change would have shown it, but
[a chmod alters that too](chmod-makes-start-wait-for-dead-member.md).

**Fix.** The log counts its synced writes, and an empty file beside it is renamed to that count before anything is acknowledged (`consensus/src/tally.rs`).
The name also holds that file's inode and time of birth. A copy then brings back a name that has gone, on a file that is new, or leaves a log that is
behind the name. The rename needs no sync: a power cut can only leave the name behind the log. This also finds a log that alone was overwritten.
[Two holes](live-copy-has-no-tally.md) were found later.

**Cost.** A rename and one more page in each write of the log.

**Tests.** `a_copy_from_just_before_the_last_write_is_known_if_it_is_written_back_in_place` and `a_log_that_alone_is_overwritten_in_place_is_known`.
