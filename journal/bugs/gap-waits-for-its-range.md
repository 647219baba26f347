# A withheld event was listed only when its range was stored

**Found by** the fourth run at 11 billion events, in which it was listed after 9.8 s, against a target of 5 s.

**The guess was half right.** We thought that a fault shows only once the whole range has come. A simulation with a slow source, and the code, gave four waits:

| The gap waited for | When |
|---|---|
| The blocks before it to be sealed again and stored, since it went into their commit | Always |
| The rest of the batch to be fetched | For 30 s after any fault on that node, and for an altered event always. Otherwise a withheld event ends the batch with its block |
| The first MiB of the batch, which is held as a sample | On a slow source or a sparse chain |
| The blocks before it to be fetched | Always |

**Fix.** The holder lists a gap as soon as it has named it, in a commit of its own that keeps the lease (`Work::Gaps`). The sealer compares each page's hashes when it reads that back, and a sample ends after a second.
With a source that takes 2 s for a window, the gap was listed 6.2 s after its block had come. Listing it at once gave 5.5 s, and with the shorter sample it is under 4 s, of which 2 s are for its window.

Committing the faulty window first, and leaving the blocks before it to another lease, needs no new kind of commit. It was rejected since those blocks would be fetched twice.

**Cost.** A faulty batch adds an entry to the ledger, and at most one a second.

**What remains.** The last wait stays, and the benchmark counts from the lease. So a range that takes 11 s to fetch still misses the target if the event is near its end. This was not run again at 11 billion events.
On Ethereum a streamed batch computes its receipts roots only at its end.

**Tests.** `a_withheld_event_is_listed_before_the_rest_of_its_range_is_fetched_sealed_or_stored`, `a_false_block_is_refused_as_soon_as_its_page_is_full` and `a_holder_lists_gaps_in_its_own_range_ahead_of_the_commit_that_replaces_them`.

One more request in the simulation shifted its dice, and `a_block_for_which_the_endpoint_gives_an_error_is_listed_and_w_comes_up_to_it` then needed 21.3 s of its 20. Its gap was listed after 7.4 s.
The rest was another range's batches, which each take up to 3 s to seal by chance. We first fixed them at their mean, and a review objected that this eased a test after it had failed, and left a slowdown unmeasured.
So we measured the time to the goal. "Old" is the same code with the early commit and the shorter sample switched off.

| The endpoint | Seeds | Mean, old and new | Runs over 20 s, old and new | Mean of 10 seeds with sealing at 1.5 s, old and new |
|---|---|---|---|---|
| Has no fault | 200 | 16.2 s, 16.2 s | 18, 18 | 15.8 s, 15.8 s |
| Refuses long replies | 100 | 16.3 s, 16.3 s | 5, 5 | 16.2 s, 16.2 s |
| Leaves out a block | 200 | 16.1 s, 15.9 s | 14, 16 | 15.8 s, 15.8 s |
| Gives an error for a block | 400 | 17.6 s, 17.5 s | 83, 90 | 17.6 s, 17.3 s |

The first 100 seeds of the last row gave 15 and 29 late runs, which looked like a slowdown. The next 300 gave 68 and 61. So the old test passed by its seed's luck.

The test now holds the mean with fixed sealing to a second above the old code's, and the median of 25 seeds with random sealing to 20 s.
It does not hold the number of late runs to the old code's, since the same code would miss that about every second time that the dice shift.
