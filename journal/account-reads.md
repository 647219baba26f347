# Reading the index by account

The runs cover only settled blocks, and come seconds after them. Yet an answer must have every leg exactly once: at the tip, during a backfill, after a loss, and under any decoder version.
[The manual](../docs/internals/accounts.md#reading) says how a read works. This file has the options that were weighed.

All times are of one process on a machine whose other work kept its load near 30. The crate `accounts` was built at optimisation level 3, and the rest as for tests. They compare options, and are no benchmarks.

## The tip

0.6.0 wrote an index file with each of the tip's segments. Now those have none, and nearly every question at W or above meets up to a hundred of them. The default chain has 4,000 events a block there.

| Option | Outcome |
|---|---|
| Scan them on their holders, as other holes | Not built. It is a page for each block and each question, and a round of calls. |
| Keep each segment's legs as structures | The first version. By their sizes they take 256 bytes an event, so two checkpoints' blocks would take 130 MB. We had guessed at a few hundred events a block. |
| Keep a slice for each account | Chosen. 116 to 151 bytes an event were resident, with no encoding of its own. A question copies no legs. |
| Build a run of each segment in memory | Not built. It would take under a third of that, but a look-up in a shard for each of 128 segments costs far more than a bisection. |

The first version went by the events file. Compaction replaces 64 files by one, so each node would have read 256,000 events again while all of its questions waited. Reading 512,000 took 0.5 to 1.1 s.
Going by the last block's hash, and following the parents, avoids that and tells branches apart just as well.

With 128 one-block segments of 512,000 events in all, in three rounds:

| | Time |
|---|---|
| A wallet with few legs | 26 to 41 µs |
| The busiest wallet, which is in every segment | 0.5 ms |
| 2,048 wallets, by bisection in each segment | 18 to 22 ms |
| The same, by merging the two sorted lists | 9 to 10 ms |
| The same, with a bit set of the wallets that each segment's accounts are tried against. This was kept. | 7 ms |
| The first question for the emitters at a new provisional block | 7 to 14 ms |
| Any later one | 1 to 50 µs |

## One rule for waiting

0.6.0 had four time-outs to guess whether the index was coming: no job for 1 s, no progress for 4 s, a patch stuck for 30 s, and 5 s in all. Now a question watches its own holes. If they did not
shrink in 5 s, the scan begins. The price is that a stuck worker costs one refusal before the scan starts, and that a run which takes over 5 s can set off a scan that was not needed. A node runs two such at most.

A first version took a run that failed once for lost. When a cluster starts, that would have set off a scan of all history for a holder that was a second late, much as in
[an earlier bug](bugs/lists-loaded-again-and-again.md). So the wait tries such runs again, and facts are remembered shard by shard.

0.6.0 remembered scans twice: each target on its holder, and each sum on the node that asked. Only the second makes sure that asking again leads to an answer, since a cache of targets can forget the first before the last is
read. So only that is kept, with all legs, whatever was wanted. It then also serves each range of tokens of one question. The price is that each node which is asked scans for itself.

A model test with a tiny cache then found a livelock. Each attempt waited out its 5 s, began the scan with no time left, and found the result forgotten when it came back. So a node now notes
the holes that were awaited in vain, and keeps long scans' results beside the cache.

At first only long scans waited. In the first whole backfill, of 30M events on three nodes, background threads took 40 of 97 CPU-seconds, mostly in scans. When W was reached, 5,000 funds were asked about while the last runs were
a second or two from being listed, and no one scan was long. So now any scan of over 32 pages waits, jobs' too, and one that runs overtake is given up.

## Facts

| Collecting facts, for 16 segments in order | dense | million-contracts |
|---|---|---|
| Each is hashed, and sought in the table of those seen | 37 ns an event | 38 to 43 |
| An array by contract ID turns most away first | 28 to 29 | 29 to 31 |
| Facts kept of the first segment, and of the sixteenth | 73,217 and 24,648 | 50,614 and 26,053 |

We had expected the array to save 30 ns. Both ways here read the transfers from memory, where sealing has them in the processor's cache, and this early a third of the facts are still new.

0.6.0 had [keepers](eleven-billion-with-indexes.md) that read the lists for all nodes. They are gone: a restart now reads a few merged runs, and a node that falls behind a backfill reads merges. **That is not measured between
machines.** Each worker reports each contract once, so a node that keeps up with a backfill takes in up to that many facts from each worker. With hundreds of workers it will depend on the merges.

## SQL still uses the locator

*It [no longer does](movements.md#sql).*

A filter on `transfers` by sender or recipient could find its blocks here. A scan costs by its pages, so we counted those, for a sixteenth of the wallets in the last 16 segments.

| Pages to read | dense | million-contracts |
|---|---|---|
| The locator's | 343,015 | 252,937 |
| With a transfer from or to the wallet | 248,395 | 240,659 |
| With a transfer from it | 162,042 | 155,516 |

So it would read 5% to 28% fewer pages, or 39% to 53% fewer with one side alone. It was not built or timed. It would need a second path for busy wallets, whose legs cost more to list than their pages to scan.
