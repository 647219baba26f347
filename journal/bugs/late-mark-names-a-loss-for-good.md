# A late mark names a loss for good

**Found by** the project's own `objects_that_come_back_after_later_rounds_end_their_loss_and_hide_nothing`, which failed once in a full run. With eight copies on four cores it failed 8 times in 15.

**How it showed.** Rounds of the query log were lost and put back. Every entry was there, and the log still named a loss on one node.

**Cause.** A stream's mark can reach the archive just after the round that has archived the stream. If that round is then lost, the next one meets a mark with no copies, and rightly names a loss.
Nothing took that back when the round returned. We first suspected that day's changes to copies and restarts, but neither touches a stream's account.

**Fix.** A round drops its doubt of a stream that a readable branch has whole. The test is unchanged.

**Test.** `a_mark_that_outlives_a_lost_round_names_no_loss_once_that_is_back` makes that order on purpose.
