# Behind a rate limit, backfill fetched the same blocks five times

**Found by** an independent test of the Ethereum connector, run by a model.

**How it showed.** A provider served 100 calls a second, and 4,096 blocks needed 41 s of that. After 130 s there was no W, and up to 11,763 blocks had been served.
On Corvid, with endpoints that erred now and then, a range was twice taken from a holder that finished it seconds later.

**Cause.** The leader saw only commits, and a range is usually one commit. After 20 s it gave the range to another worker, who was no quicker. The old holder never looked at its lease, so it went on
fetching and took its share of the rate. Each doubling of the 20 s thus met one more competitor.

| Option | Why or why not |
|---|---|
| Never take a range from a holder that gets further | One worker with a bad link then [holds W back](two-slow-ranges-hold-w.md) for hours |
| Commit every ten seconds | Each commit drops the batches that were asked for ahead, which behind a rate limit is most of the work |
| **Take it only if that is likely to be quicker** | It needs each holder's progress, and the others' pace |

**Fix.** Heartbeats carry the block that each lease has reached. The leader takes a range from a holder that has stopped, or whose rest will take four times as long as the whole would take another worker.
How long a stop may last grows with the work at stake, since a rate limit delivers blocks in bursts. A silent holder still loses its range after 5 s.

A holder that has lost its range ends its batch at the next checkpoint. Cancelling it at once was the first plan. But a slow worker would then be free to take the same range again, and the test of a paused worker would no longer see its commit refused.

**Cost.** A holder that hangs while it sends heartbeats may keep its range for 2 minutes, not 20 s. Heartbeats have a new field.

**Test.** `behind_a_rate_limit_each_range_stays_with_its_first_holder` and `a_worker_that_has_lost_its_range_fetches_no_further_than_the_next_checkpoint`.
`a_range_leaves_a_worker_that_crawls_through_it_while_others_are_quick` guards the other side.

**The same mistake elsewhere.** While a lost segment was being fetched again, one more worker joined in every 5 s, and none stopped: 40 within 200 s. Each turn is now 5 s longer than the last, which makes that 9.
A job that only one of many workers can do reaches it later. The test is `few_workers_join_one_that_is_slow_to_fetch_a_lost_segment_and_each_does_in_the_end`.
