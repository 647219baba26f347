# The refill after a restore starved questions at the bucket

**Found by** [the third and fourth runs at 11 billion events](../where-the-time-goes.md#the-fourth-run), and by an independent test under load, run by a model.

**How it showed.** 48% of 100 questions a second went unanswered in the 90 s after the start, and the share was not falling. Nearly all movements and three quarters of the wallets failed.
On one machine with a narrow link, it was the questions that starved the refill, and so themselves.

**Cause.** Look-ups queued behind scans' small reads in the node, and behind the refill's large ones at the bucket. The refill listed its copies only after 512 MiB. A first fix, made by reading the code, had the refill give way, which made that wait longer.

**Fix.** [One window with four lanes](../restore-at-size.md#one-window), and rounds of 3 s. It has not run at 11 billion events.

**Cost.** While the bucket is full, scans get a seventh of it. Questions that need over a third of it lose to the refill, after the loss of a zone too.

**Tests.** `a_look_up_at_the_bucket_does_not_wait_for_the_small_reads_of_a_scan` and `a_slow_refill_lists_its_copies_as_it_goes`. On a model, `questions_pass_the_scans_and_the_refill_of_many_nodes…` and `more_look_ups_than_the_link_carries_leave_the_refill_most_of_it`.
