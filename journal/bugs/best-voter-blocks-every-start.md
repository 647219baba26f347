# A voter with the best log that cannot found blocks a start

**Found by** an independent test of the core under faults, run by a model on 0.7.0.

**How it showed.** Five nodes were restarted together. One could not write to the archive, or could be called and could not call. Whenever it had the best log, the other four waited until it was killed.

**Cause.** Only the best candidate founds, and the others wait for it with no limit. It counts as fit if it can read the record, even after a founding has failed or while it sees no majority.

**Fix.** A member that fails to found, or that the others await in vain, has missed a turn. Those with the most are passed over while a majority is left without them: see [the design](../members-go-by-progress.md).
A founder that could not read the record after its own entry used to try for ever, while it told the others that it was founding. Now that founding fails too.

**Cost.** A start beside a voter that cannot call takes about 6 s longer. If the other voters' disks have also gone back, commits that only the passed-over log had and that were not recorded are lost, as if it were down.

**Left.** A voter that is needed for the majority and has the best log must found itself.

**Tests.** `the_others_start_if_the_best_log_is_with_a_voter_that_cannot_write_the_archive`, `the_others_start_if_the_best_log_is_with_a_voter_that_cannot_call_them`, and in the model `whoever_is_passed_over_nothing_is_lost_and_a_member_that_does_nothing_holds_up_no_majority`.
