# Behind a plain limit on the rate, the cluster used under a third of it

**Found by** an independent test of public reports, run by a model on 0.7.0.

**How it showed.** An endpoint gave receipts singly, and allowed 60 calls a second. No block was certified in 90 s, and about 1,500 of the 5,400 allowed calls were answered. Half of those were repeats.

**Cause.** One spent second took the time between calls to its most, and batches down to one call, since every caller halved the shared size. Callers booked their turns at that pace, and the bookings outlasted it.
A caller whose turn was over 10 s away dropped all that it had.

**Fix.** [One controller for each endpoint](../pacing-an-endpoint.md), which books nothing. Three more causes showed only in a trace of the real cluster:

- The gateway refused `eth_getBlockReceipts` with status 403 and the standard code for an unknown method. The body of such a reply was not read, so each new owner of the tip spent seconds on finding that out.
- An owner that had lost the tip went on fetching its blocks, from the same allowance as its successor. It now stops at once.
- An owner held its blocks uncommitted for as long as the next came within 2 s. The ledger took it for slow and moved the tip, and hundreds of receipts were fetched again. It now commits 2 s after a block has come.

**Tests.** `most_of_a_quota_for_each_second_or_minute_becomes_useful_calls` and its two siblings, and `an_unknown_method_is_known_by_its_code_under_any_status_of_refusal`.
