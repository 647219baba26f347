# A voter with the best log that cannot found blocks a start

**Found by** an independent test of the core under faults, run by a model on 0.7.0.

**How it showed.** Five nodes were restarted together. One could not write to the archive, or could be called and could not call. Whenever it had the best log, the other four waited until it was killed.

**Cause.** Only the best candidate founds, and the others wait for it with no limit. It counts as fit if it can read the record, even after a founding has failed or while it sees no majority.

**Fix.** None has been tried.

**Test.** `known_issue_all_wait_for_the_best_log_though_its_voter_cannot_found`. It shows the rule's decisions for the one-way cut.
