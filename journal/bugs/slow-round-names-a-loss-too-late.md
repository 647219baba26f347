# After a slow round, the query log named a loss's start too late

**Found by** a model that read the code, as a lead.

**How it showed.** In a test, a round waited for a silent node while another node answered questions. Its clock had gone on by an hour when it ended.
The cluster was then restored, and the possible loss that the log named for that did not cover those questions.

**Cause.** A round has only the streams that were open when it began, but its time is taken at its end. Losses were named from 30 s before that time, which is too late if the round took longer.
The same start is used when most voters lose their disks or restart, and when a mark or a round is damaged.

**Options.** The round's time could be its beginning. But that time also ends the loss which is named if the round itself is missing, and there it must be late.

**Fix.** A round also keeps when it began, and losses are named from 30 s before that.

**Cost.** One more field in a round. A round of 0.5.0 lacks it, and is judged by its end as before.

**Test.** `a_loss_after_a_slow_round_is_named_from_that_rounds_beginning`.
