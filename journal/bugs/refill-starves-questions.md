# The refill after a restore starved questions at the bucket

**Found by** [the third run at 11 billion events](../where-the-time-goes.md).

**How it showed.** Three minutes after a restore, 186 of 1,006 questions took over 10 s, while the stores fetched 45,000 files.

**Cause.** By reading: stores fetch the only copy of an index at full speed, and slowed down only once their own requests took a second. Questions' reads waited in the same queue.

**Fix.** A store's fetches [give way](../restore-at-size.md#the-refill) while questions' small reads on that node are late.

**It is still open.** In [the fourth run](../where-the-time-goes.md#the-fourth-run), with a first form of that fix, 48% of 100 questions a second went unanswered in the 90 s after the start, and the share was not falling. Nearly all movements and three quarters of the wallets failed.
Six nodes beside three small machines of the bucket show it too, with 400M events: 92% failed there before the fix. To repeat it on one machine, run `harness cold` with MinIO held to a part of one core. We have not tried that yet.

**Cost.** The refill takes longer under load. A store that reads nothing for questions does not slow down.

**Test.** `a_refill_leaves_no_long_queue_for_questions_and_still_keeps_the_bucket_busy`, on a model of a bucket.
