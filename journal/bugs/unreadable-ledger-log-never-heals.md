# A member with an unreadable sector never came back

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One sector of a member's log gave EIO. The member failed to start once a second, without end, and `status` said
"uncategorized error". With garbage in that sector it healed.

**Cause.** Only bytes that were read and found wrong counted as damage.

**Fix.** A log or snapshot that gives EIO in four tries is set aside like a damaged one, and the member rejoins empty under the restart
rule. Such an error may pass, and members may share it. So the member first asks the others, and leaves its files in place unless every
quorum has one that answers with its own original files, and they have the last commit that this node remembers. Also, most voters must
have caught up, or all the others answer. Our first rule lacked that: two of five could have given up their logs for a passing error,
and the other three could then not have started.

**Cost.** An error that outlasts 3 s on one member costs it its log, which stays in `raft.damaged.N`.

**Test.** `a_log_that_stays_unreadable_is_set_aside_and_one_that_fails_once_is_not` and
the two that begin `unreadable_logs_are_kept_while`.
