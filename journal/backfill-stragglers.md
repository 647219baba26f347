# The stragglers of a large backfill

## The problem

In [the second run at 11B events](where-the-time-goes.md#the-second-run-it-answers-and-still-does-not-finish), a third of the workers stopped taking ranges, first runs ended 116 s after W, and one node merged alone for the last 33 s.
We had blamed a destroyed store for the first, and the zero address for the last. **Both guesses were wrong,** as the machines' own samples showed.

## One slow server of the bucket

A worker that had stopped held the lease of a run, and neither computed nor sent. The first had stopped before the store was destroyed. Ranges that took 27 to 30 s were followed by an upload behind, so their uploads had timed out.

One of the bucket's 78 machines lost 40% of its time to its host, and **had no idle time from second 40 to second 320.** The median one was idle for a third of the time. A pack's name chooses its machine, so writers piled up there
until all machines got only what that one could take. A first run is about 16 packs, so every fifth waited for it, and its worker had no room for legs.

| Option | Judgement |
|---|---|
| Give an upload up sooner | It is then written to three stores and uploaded later, which sends more. On a narrow link nothing would arrive |
| **Send a straggler again under another name, and list the first to arrive** | Chosen. It needs no change to the ledger, which takes any name of the lease |
| Keep first runs out of the bucket | It would save 30% of the bucket's bytes, but one copy would suffice for a commit. That changes the trusted core, repair and uploads, and was not tried |

A straggler has taken four times as long as the node's recent uploads of its size. So a bucket that is slow for all gets each pack once. By a queue's arithmetic, three times would send about a tenth of all packs twice at 70% load.

We repeated it on one machine with six nodes, eight MinIO servers for packs, and 30M events. One process was stopped for good in second 8. Each row is one run, and every answer that came was right.

| Stopped | Build | Cores | W | All holdings |
|---|---|---|---|---|
| A MinIO server | 8e9c52ce | 6 | About 30 s | None by 60 s, with half of the events unindexed |
| A MinIO server | 39be75c6 | 4 | 18 s | 28 s. Of 447 packs, 49 had a later name |
| A store | ea97fd22 | 6 | 14 s | 24 s, and nothing was owed after 30 s |

In the second row one index job was still waiting at 100 s. An upload was then compared only with those of the last 5 s, so a lone one was never sent again. That was probably the cause, and it now goes by the last one. The run was not repeated.

## The tails

| What the samples showed | Cause | Change |
|---|---|---|
| No merge began before about second 180, and the last nine or so at 390 | A merge waited for 256 runs, though it can hold only about 35. During backfill a node gave it a third of a core | A full merge begins at once, and does not rest. The oldest is finished first, which frees its inputs |
| Two nodes had the last eleven shards | They owned a hot wallet's shard in every merge. The zero address's shards had been spread | A shard that has three times the usual size in an earlier run goes first, to any worker |
| 3B events had no run when the last range was leased | Runs of 384 MiB a core | A run is written once it is as large as the worker's share of what is left, down to 48 MiB a core |

None of these saves work. They fill idle time, so W comes later and the end sooner. Their gains were not measured one by one.
With runs, shards and merges at 1/128 of their size, the same local cluster merged throughout its backfill, never had over 5M of 30M events without a run, and gave right answers.

## On one machine

`harness backfill` on the dense profile at 30M events, on six cores of a busy machine, for the seeds 9411 to 9413. The last two builds ran in turn, and 0.6.0 afterwards. Every answer was right. The last also has changes to funds' sums.

| | 0.6.0 | 8e9c52ce | ea97fd22 |
|---|---|---|---|
| Thousand events per CPU-second | 969, 924 | 703, 686, 704 | 692, 698, 730 |
| Seconds from W to all holdings | 1.0, 1.1 | 2.6, 2.6, 2.2 | 2.9, 2.0, 1.9 |
| Peak memory of all nodes, GiB | 1.6, 1.7 | 3.5, 3.6, 3.7 | 2.9, 2.9, 2.9 |

**Smaller last runs took a fifth off the memory, and nothing off the CPU, which is 0.74 times 0.6.0's rate against a target of 0.9.** The wait of 15 s at 100M events on 32 cores did not show at this size, and was not measured again.

They also cost questions. At 20M events three nodes were left with 11 runs in place of 3, too unequal to be merged. The slowest import then took 6 to 11 s in place of 3, though other changes were not ruled out.
**So runs now shrink only with eight workers or more, whose runs are merged anyway, and a small cluster has the middle column's memory again.**

## The third run

With these changes W took 244 s, and all but two segments and nine shards were indexed at 340 s. Those fell to two nodes, one of which was up but got no request confirmed by the ledger, and the rest idled for 110 s.
Work was taken over only from a node that was down, or after 90 s. Other workers now take turns at a merge that has stood still for 10 s, and at the last 16 segments. That has been tested only in one process.

## What stands in the way

1. **The bucket takes 128 bytes an event.** At about 85 MB/s for its median machine, 78 of them need 215 s for 11B events, which is more than the target's 190 s. First runs would have to stay out of it.
2. The last merge's shard of the zero address has up to 1 GiB. One thread merges it and one request uploads it, in about 35 s by estimate.
3. On one machine the profile by threads is 680 ns an event for sealing, 171 for copies, 158 for runs, 88 for the ledger, 84 for funds' sums and 23 for the locator, of 1,540. The rest is mostly the closing answers.
   The target needs about 250 ns less, and [no function has over 55](account-backfill.md#what-stands-in-the-way).
