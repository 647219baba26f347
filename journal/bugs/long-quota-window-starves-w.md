# A quota over more than 10 s had a large block begun again and again

**Found by** an independent test of public reports, run by a model on 0.7.0.

**How it showed.** An endpoint gave receipts singly, and allowed 1,200 calls in each 20 s. One block had 1,500 transactions. No block was certified in 110 s, and 6,697 receipts were served, of only 1,153 different ones.

**Cause.** After 10 s of refusals the client gave an error, and dropped the results so far.

**Fix.** A caller that has something to lose waits for three minutes, and backfill for ten at its only endpoint. A cache of single receipts would have kept only those, and not the blocks of a batch or the window that was being sealed.
The script now has W after 54 s, with 1,574 receipts served for the chain's 1,566. A second run took 50 s, with 2,702.

**Cost.** If an endpoint begins to refuse everything in the middle of a fetch, ingest turns to another after 30 s, where it took 10 s. At the only endpoint, backfill lists no gap for ten minutes, while `status` names the outage as before.

**What remains.** Single receipts are no progress to the ledger. A block that takes over 20 s to fetch can so be begun again by another worker, until the doubled times suffice.

**Tests.** `a_quota_that_outlasts_the_patience_costs_nothing_that_was_fetched` and `a_list_that_needs_several_quotas_asks_for_no_answer_twice`.
