# Where a wallet's CPU goes

*The index that this describes was replaced by [the index by account](index-by-account.md).*

## The problem

With [owners for the locator's keys](locator-owners.md) and [leaves of 4 KiB](small-reads.md), a wallet read half the bytes of 0.4.0 and cost the same: 44 CPU-ms
against 49.5. Its last transfers cost a fifth more. The target is a quarter. **It is still missed: a wallet now costs a little over half.**

All figures are of three nodes on four cores of a virtual machine that had two to four times more work than cores, with 30M events and a million contracts. Equal runs differed by up to a third.

## The measure

`harness wallets` drew its subjects without the seed, and asked 40 just after the backfill, which writes past the page cache. So it compared other wallets, mostly from disk,
together with whatever the backfill had left to do. That made it noisy, but did not hide a gain: the same wallets cost 55 against 64 ms from disk, and 21 against 26 from memory.

It now asks each program the same, and also with the page cache emptied and filled. Our first version measured the idle work just after the backfill. That took too much off, and showed a
transaction at 1.7 ms that really cost about 5. The idle work is now measured last, and no figure here leaves it out.

## The profile

A sampled wallet is on about 85 pages, of which half have a transfer of its own. The others have its approvals and swaps.

| Cause | Change | Gain by itself |
|---|---|---|
| A read that missed the cache took a thread of its own, and 7 switches. So a located page was read whole | The kernel begins a read that is told not to wait. One thread waits for them all, and only rows are read | A third of the bytes from disk, but still 518 switches |
| That thread woke for every second read, since the device is about as quick as the task | The task first begins its other reads, and tries again | 144 switches. From disk 38 to 25 ms, of which about 3 are the mistake below |
| SQL took a task for each page, and a call unless it had a copy | One call to each usual holder for 128 pages | Last transfers from memory: 29 to 14 ms. Each page is now cached on one node |
| Unpacking a page's references, forms and offsets was 27% | A few are sought by counting codes. Harmless, decoded events are not read | About a fifth of a wallet from memory. Not timed apart from the next row |
| Each read made a second one, for the saved leaves | Those around the last read are kept | 750 to 440 calls of the kernel |

The first seeking was slower than unpacking everything: 22 ms against 18. One loop kept two counts in an array, which the compiler packed into one register, and so did not use vectors.
It also still unpacked the contracts.

| CPU-ms, by `harness wallets`, one run each | 0.4.0 | Now | Now, at 3M events |
|---|---|---|---|
| Holdings: from disk; from memory | 43.0; 23.3 | 26.5; 13.0 | 17.0; 14.3 |
| Last transfers | 56.8; 23.3 | 24.0; 13.0 | 21.8; 13.3 |
| A transaction | 8.8; 7.0 | 6.3; 5.0 | 7.4; 6.3 |

A second pair of runs, on a machine with eight times more work than cores, gave 61 and 42 ms for holdings from disk. But two of the new program's groups then cost twice as much as 0.4.0's, and read far
more than their questions need. We take that to be background work, which a group of 40 questions cannot tell from its own.

## What is left

From memory, 3 ms are [the fixed cost](fixed-cost-of-a-question.md), and a page takes 130 µs. Reading and hashing its narrow columns, about 45 KB, takes 35. Its values take 25,
finding them 35, and the rest has no hot spot. A quarter of 0.4.0 would leave 35 µs for a page, so no way of reading pages reaches it. From disk, each of a page's four reads adds about 45 µs.

| Not built | Estimated gain |
|---|---|
| A key of its own for a name that is not stored as an address. Every other page has a transfer with dirty padding, which is read only to rule it out | A fifth |
| A bit in the locator's entry for "only in harmless events" | A fifth, for 0.17 bytes an event |
| [Kept balances](index-by-wallet.md) | All pages, but not in a long history |

## The largest fund

With [32 segments in a rollup](index-by-contract-id.md#how-many-segments-make-a-rollup), each question at a new block read and merged up to 31 files in each shard: 138 CPU-ms against 92.
Smaller rollups would cost backfill 30 ns and 0.9 bytes an event. Instead its balances are now also remembered after every fourth segment. At nearby blocks it takes 45 to 56 ms, against
52 to 61 in 0.4.0. A node's first question in a rollup still merges all those files.

## Mass imports

`harness onboarding --events 20000000 --rate 63`, which is the target's load scaled to these cores. No question failed in any run. **The slowest import is still slower than in 0.4.0.**

| One run each | An import: median; worst | The giant | Other funds' p99 |
|---|---|---|---|
| 0.4.0 | 45 ms; 0.6 s and 44 ms; 0.4 s | 1.8 and 2.3 s | 124 and 75 ms |
| With the changes above | 68 ms; 2.6 s and 61 ms; 1.5 s | 3.4 and 3.0 s | 259 and 206 ms |
| **Without tags for thousands of wallets** | 58 ms; 2.1 s | 3.0 s | 128 ms |
| And 4 slots for a question's whole segments, apart from those for pages | 68 ms; 1.7 s and 370 ms; 4.9 s | 5.4 and 6.3 s | 202 and 1,567 ms |

The slow seconds are those of the giant's scan and of the killed node. The giant's 40,000 wallets match nearly half of all tags by chance, so listing the matches only cost time.

We had taken the slowest import to be one that waits behind the giant's segments, and so tried the last row. It slowed the giant and showed no gain, so it is only in `experiments/scan-slots`. A test suite was built and run beside those
two runs, so an idle machine might judge it otherwise.

At the full 300 questions a second, which overloads these cores, the slowest import took 32 s and 7% of the wallets' questions were refused. In 0.4.0 that was 31 s and 15%, with 2% of the funds'.
