# A member that could not reach the archive gave up the only log with a change

**Found by** an independent test, run by a model, from the code and before any release had it.

**How it showed.** The archive and two voters of three went back, and went on past the third's last entry. The third started while it could not reach the archive. It joined them and deleted its log,
which was the last copy of an acknowledged change. No conflict was raised, then or later.

**Cause.** The rule took a higher entry number for proof that a generation had all that the member remembered. Numbers repeat after a rollback. Only the record was checked for that, and only if it answered.

**Fix.** A member gives up its log only with proof. The record has its entry, or the founder seated it after it had read the record, or the generation went on from the member's own, at that entry or a later one.

| Option | Verdict |
|---|---|
| Always wait for the record | Tried first. `a_cold_start_waits_for_the_archive_and_says_so` hung: a voter that came late stayed out, and the other two of three cannot confirm a read without the archive. |
| Let a running member read the record for it | No help while the archive is gone for all |
| Join, set the log aside and check later | A second place for a log, which `resolve-conflict` would have to know |
| List the earlier generations in the ledger's state | Covers any absence, and adds to the stored format |
| Running members tell which generation and entry theirs went on from | Chosen. It needs no disk: the founder knows it, each member that joins learns it, and a generation ends with its processes. |

A voter that had missed two generations then [needed the archive to join](voter-that-missed-two-starts.md).

**Tests.** `a_member_that_remembers_more_keeps_its_log_until_it_reaches_the_archive` and the model's `a_member_raises_a_conflict_and_keeps_its_log_if_the_archive_and_the_others_go_back` failed before the fix.
`a_voter_that_missed_a_cold_start_joins_without_the_archive_though_the_founder_has_restarted` guards the other side.
