# A backfill on one machine

## The problem

At 100M dense events on 32 cores, [0.7.0 made 0.6 to 0.7 times 0.6.0's events per CPU-second](against-0.6.0.md), in 13 to 15 GiB, and went on for up to 27 s after W.
Each node held all its legs until the last range was stored. The targets were 0.75 times, 10 GiB, and 4 s in the worst of three runs. **All three are still missed.**

## The size of a run

| Option | Judgement |
|---|---|
| A fixed 128 MiB a core | At 100M events it leaves nine unequal runs. A slightly longer history makes a merge due, which costs about as much as building did |
| Runs that halve towards the end, as on a large cluster | The first is still half of a node's legs, and an earlier try left 11 runs |
| A fixed 48 MiB, with merges barred | A prototype took 8 GiB, but left 18 runs, and a wallet computed for 2.8 ms in place of 1.7 |
| **Two fifteenths of the whole backfill, within 48 to 384 MiB a core** | Chosen. A large merge needs eight times its largest input, so this is the smallest size that buys none |

Three nodes so leave nine runs. With eight workers or more a merge comes anyway, and runs halve as before. The first and third rows are a prototype's, and the second was not run again.

## Writes that advance

All shards of a run were written at once, and each had 5 s and 1 s for every 10 MB. They shared one disk, so a folder's copy was given up, a third store was written, and the pack was uploaded again later.
A job now has 128 MiB on its way. A write is given up only if it is past that time and has also stood still for 5 s, so one that never moves goes elsewhere as soon as before.

Progress alone would leave a range waiting for a store that crawls. So another store is still tried beside one whose rest would take four times as long as the writer's latest whole writes. That is the measure that the bucket's stragglers already had.

A profile then still showed about 25 bytes an event being read and hashed before W. By reading, one write that crawled made all writes pass the folder over for 15 s, and those were uploaded behind. A folder that replies is now written to, as a bucket is.

## Memory

At 30M events on tmpfs, smaller runs did not lower the peak at all: 5.4 to 5.9 GiB against 5.7. Nearly half of it was first touched after W.

| Guess | Peak GiB |
|---|---|
| Freed legs are not reused across the allocator's arenas: one arena of 16 GiB | 5.9 |
| Growing buffers are remapped: none is | 6.0 |
| Freed memory is kept too long: 10 ms in place of 30 s | 5.1, 5.9 |
| Huge pages: none | 4.0, 3.9 |
| **Threads: reading and background computing have bounded pools** | 4.2, 4.0 |

The first three were wrong. A node had up to 356 background threads and 207 others, each with a heap of partly used huge pages. On busy cores tokio starts a thread for nearly every task, since those that it has started are not yet idle.
**But on a disk there had been under 40 threads of each kind, and the bound gains little or nothing:** 2.9 and 3.5 GiB against 3.0 twice, at 22M events. We think that tmpfs refuses reads that must not wait, so each took a thread.

Huge pages stay. At 100M events, doing without them saved 1.0 and 0.3 GiB, and cost 2 and 5% of the rate.

## The cipher

On processors with vector AES and no AVX-512, AWS-LC falls back on its oldest code, and `ring` does not. With `ring`, the cipher fell from 54 ns an event to 31, in profiles of different runs.
For the archive's packs that gained nothing, since `ring` encrypts only in place and the copy cost 9 ns. So only TLS uses it, which saves about 15 ns, or 1%.

## Results

`harness backfill` at 100M dense events on 32 idle EPYC cores, with seeds 75201 to 75203. Every answer was right. The first two columns ran in turn on one machine. The last ran on another, whose disk was about three times as fast.
The builds also have that day's changes to merges and sums, so no change here has a gain of its own at this size.

| | 0.6.0 | eb545d4f | Later, with a slow folder written to |
|---|---|---|---|
| Thousand events per CPU-second | 891, 1,156, 1,124 | 671, 771, 781 | 603, 771, 834 |
| Seconds to W | 17.9, 14.9, 15.9 | 25.0, 27.0, 22.5 | 8.0, 7.7, 7.9 |
| Seconds from W until nothing was owed | 2.0, 1.6, 2.1 | 4.6, 3.9, 6.6 | 5.3, 4.6, 3.6 |
| Peak GiB of all nodes | 4.8, 4.7, 4.7 | 12.0, 11.5, 10.6 | 11.0, 10.0, 9.6 |

The ratio of the medians is 0.69. The first run on each machine is the slowest, probably because it is the first to touch the host's pages.

### Questions

These ran on eight cores of a shared machine, at 20M events with one worker a node, so that runs are cut as at 100M. The wallets' figures are for two seeds, without the idle work. `mixed` asked 500 questions a second, once.

| CPU-ms | 0.7.0 | 756ffc43 | With these changes |
|---|---|---|---|
| The median wallet's holdings | 5.4, 4.9 | 5.1, 5.4 | 4.1, 5.8 |
| Its statement | 6.4, 5.6 | 7.3, 6.3 | 5.5, 6.7 |
| 100 of its movements | 16.0, 15.4 | 18.7, 17.6 | 16.9, 17.2 |
| The busiest wallet's holdings | 9.0, 7.7 | 9.1, 9.6 | 9.5, 8.4 |
| The largest fund's first page | 5.1, 6.9 | 20.6, 45.3 | 16.7, 21.1 |
| A question of `mixed` | 5.1 | 4.9 | 4.5 |

More runs cost no question anything that shows. **The largest fund's first page had become three to six times as dear since 0.7.0,** mostly through a few questions of over 100 ms. Its cause was not looked for, and it was not timed again after funds' sums came to keep the wallets that may be below zero.
The backfill at 30M events made 587 and 643 thousand with 0.7.0, and 534 and 604 with 756ffc43. The difference was after W, in the closing answers.

## What stands in the way

| ns an event, at 100M | Before W | After |
|---|---|---|
| Fetching and sealing | 673 | |
| Copies | 250 | 26 |
| Building runs | 159 | |
| Funds' sums | 1 | 78 |
| Async threads and reads | 44 | 63 |
| The ledger and the locator | 57 | 6 |

1. Clearing pages is now a few percent, and the rest is flat. Sealing and runs alone cost nearly what all of 0.6.0 does.
2. The time after W is funds' sums and the closing answers. The sums read the runs from the disk, since those were written past its cache.
3. Memory reaches 8.4 GiB with the first runs. A run's legs and its shards are in memory together, and a shard is given twice the room that it needs. Less would need smaller runs, and so dearer questions.
