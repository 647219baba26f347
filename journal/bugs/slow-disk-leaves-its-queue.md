# A slow disk's reads left their queue, and made it slower

**Found by** a run of `harness mixed` on a busy machine (K258). An independent test of the limits, run by a model, found the cause.

**How it showed.** At 80% of a throttled disk's capacity, an answer took 25 reads in place of 15, and most pages of movements got no reply in 15 s.

**Cause.** If no batch of reads ended in 50 ms, every waiting read took a thread of its own, in case it was behind a stuck one. That path opens the saved hashes anew, past their cache, so it asked the device twice and kept the batches late.
Our own guess had been the hedge of slow look-ups. Turning that off changed little.

| Option | Against it |
|---|---|
| Never leave the queue | One read of a bad sector would hold up every small read of that disk |
| Leave it after a second | The same collapse, on a disk that is twenty times as slow |
| **Let 16 loads at a time pass a late batch** | |

**Fix.** A load that passes does just what its batch would have done, and gives up its place in the queue. So lateness adds no read, and at most doubles the reads under way.

**Tests.** `a_slow_device_keeps_its_queue_and_is_given_only_a_few_reads_at_once` and `reads_pass_one_that_is_stuck`.
