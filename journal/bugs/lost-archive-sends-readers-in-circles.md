# A lost archive sent the query log's readers in a circle

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The log was past its share of the stores when the archive was lost. In the new archive, `check` and `log --user` never ended, one node spun and grew, and `status` never vouched for the archive.

**Cause.** 0.5.0 kept round N in slot N, so a reader that knew only a round's number took whatever that slot named. A new archive numbers its slots from 1, while the rounds go on from the stores' newest.
So slot 7 named a much later round, whose spans led back to round 7.

**Fix.** `Round::read` gives only a round with the number that was asked for. Each step of a reader then covers fewer rounds than the last, so every walk ends. That includes the search for an ancestor and the rounds of 0.5.0, which use the same function.
A branch that was guessed from a damaged slot is the one thing that really means "whatever this slot names". It now has that rule to itself, and a reader opens each branch once.

**Cost.** None.

**What is left.** The lost period is named for good, so `check` goes on failing for it.

**Test.** `what_was_past_the_share_is_named_once_the_archive_is_lost_and_the_rest_is_read`. Without the fix it does not end. No test has rounds of 0.5.0 in this state.
