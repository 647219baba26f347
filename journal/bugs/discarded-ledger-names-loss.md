# A ledger that was kept and then discarded named a false loss

**Found by** reading the code, and shown by the test below.

**How it showed.** `resolve-conflict --keep --accept-loss` was run for a member by mistake, and undone with `--discard`. The member joined
the intact others and reported an accepted loss. That makes version numbers skip, and the query log name periods that lack nothing.

**Cause.** `--keep` leaves the marks `accepted-loss` and `trusted` beside the log. `--discard` moved the log aside and left them.

**Fix.** `--discard` removes both, after it has moved the log. If there is a loss, the member that is kept reports it.

**Cost.** None.

**Test.** `a_ledger_that_is_kept_by_mistake_and_then_discarded_names_no_loss`.
