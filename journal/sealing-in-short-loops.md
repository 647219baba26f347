# Where a backfill's time went, and what sealing could still shed

> [Format 3](format-3.md) reverses the choice under "Wider dictionaries".

## The problem

With the locator and the marks, a backfill was no cheaper than 0.2.0's, and nobody had split the cost. The goal was 1.5 times
its events per CPU-second. **That is missed on `uneven`, as is 1.3 times with a million contracts.** The runs are [at the end](#against-020).

Unless stated, figures are for `uneven` cut to 40M events and 128,000 blocks, on three nodes that share 8 virtual Zen 5 cores with the source.
Profiles are `perf record -e cpu-clock -g` of `harness backfill`. Every host was shared: the same binary took 42 to 53 CPU-seconds within
minutes. So trust shares of one profile and counts, and no difference between runs of under a sixth.

## The profiles

In ns an event, one run each, with symbols grouped by hand. **The columns are from different hosts**: 0.2.0 took about 1,000 ns beside the first, and 1,430 beside the second. The floor is an
estimate for the work itself, without the locator. Both profiles include about 80 ns of the harness's closing check, mostly on the shared async threads, which the benchmark does not count.

| Stage | Before (762716c) | After (e9e22b9) | Floor |
|---|---|---|---|
| The source's socket | 41 | 60 | 45 |
| Copies and clearing in memory, on the backfill threads | 26 | 34 | 3 |
| Parsing, splitting, dictionaries | 97 | 99 | 67 |
| Reading back, decoding, the anti-join, and what the indexes take from a page | 155 | 195 | 21 |
| Content hash | 55 | 46 | 39 |
| Holdings index of a segment | 90 | 75 | 25 |
| Locator | 35 | 31 | |
| Page faults and `madvise`, on the backfill threads | 76 | 30 | 5 |
| Interrupts there | 33 | 37 | 10 |
| The rest there: writing pages, the allocator, HTTP | 73 | 97 | |
| Three copies | 273 | 228 | 120 |
| Shared async threads: folds, answers, reads | 157 | 160 | 25 for both |
| Consensus and its log | 48 | 61 | |
| **As the benchmark counts it** | **1,120** | **1,105** | **360** |
| **Against 0.2.0 on that host** | **1.1** | **0.8** | |

Outside the kernel no function has over 4%. The stages cost more in a cluster than alone. We think that virtual cores share real ones, and that a page with the socket's buffers is more
than the 1 MiB of L2: a load from a table of 170 KB that is used once a page misses it.

## Memory that is touched once

We had blamed the faults on first touches, which nothing avoids. Counting them (`perf record -e page-faults`) showed something else: with one
worker a node the backfill threads touched 3.1 GB at an even rate, and 2.0 GB of that was the events files, byte for byte. **mimalloc gives a freed block of 32 MiB or
more back at once, whatever its purge delay**, and a file's room is 40. The earlier tests of that delay could not have shown anything.

| Two workers a node | MB touched by the backfill threads | Peak of all nodes, MiB |
|---|---|---|
| Before | 2,659 | 1,737 |
| `arena_purge_immediate_size` at 256 MiB (fdea847, since taken out) | 1,746 | 2,310 |
| **Passing each file's buffer on to the next** | **1,270** | **1,865** |
| Both | 1,282 | 2,250 |

With the option alone, we think that smaller things settle where a file was, so that the next starts further on. A fault cost about 1 ns a byte on a machine that had long been
in use, and three times that on a fresh one, whose host had not backed the memory yet. There faults took 350 ns an event. Huge pages made it worse
even on the used machine: 198 ns on the backfill threads against 71.

A source on the same machine and the copies need more CPU than sealing does, so by default such a node now seals on half its share of the cores. Three, two and one workers a node
gave 56.7, 49.5 and 45.9 CPU-s in 10.9, 9.8 and 11.4 s. A second round gave 43.7, 51.8 and 52.0, so **no gain in CPU is shown**. It stays
because it costs no time, and each worker holds two files.

## Sealing

`examples/costs.rs` on one core, in ns an event: the best of 21, and for the usual blocks twice.

| | 244 events a block | 5 | 20,000 |
|---|---|---|---|
| Before | 204, 205 | 872 | 191 |
| Blocks hashed abreast, and vectors for trimming (51292ca) | 186, 187 | 518 | 186 |
| And lists of words (bad3dbd) | 173, 178 | 516 | 171 |

We had hoped for 130. The loops are bound by instructions, about half of them bounds checks and spills, and not by mispredicted branches as we had thought.

**Hashing abreast.** The library fills its lanes with the chunks of one message. `corvid::Hashes` fills them from all of a page's blocks, and is compiled for each processor through
`fearless_simd`, with no unsafe code. It also takes a huge block in pieces that are still in the cache.

| Mean bytes of a message | 40 | 1,000 | 8,000 | 48,000 | 400,000 |
|---|---|---|---|---|---|
| The library, ns a byte | 3.61 | 1.76 | 0.56 | 0.18 | 0.14 |
| Abreast | 1.24 | 0.22 | 0.16 | 0.15 | 0.16 |

So it gains on thin blocks only. Hashing full groups of chunks where they lie, without the copy into the lanes, gave 2 to 6% and was left out.

**Lists of words.** The first try kept one loop over events and made it branch-free. It ran out of registers, at about 300 instructions an event. Now an event only adds the places
of its addresses and other words to two lists, with a vector store each, and each list has a loop of 10 to 30 instructions. Without the old pass that touches each line of the
body first, the walk alone took 65 ns: every step waited for memory.

**Smaller changes**, which went in together. Their costs before are from one profile, and their gains were not measured apart.

| Change | Cost before, ns |
|---|---|
| The filter of watched wallets and the table of recent contracts are loaded in loops of their own. Both leave the cache between pages, and a probe took 34 ns. The filter now takes 13 | 24 and 7 |
| Dictionaries are made in place, with one table, which takes 280 KB less of the cache | 25 |
| Sparse words are packed and restored by the vector unit, and only long numbers are looked at for names | 15 |
| A large body is no longer copied to join it to its header | Part of 21 |
| Packed blocks are opened through vectors. The bytes are the same. Packing shares the code that trims, so the source may gain a little too | 50 |

## Thin and huge blocks

At five events a block a range of 16,384 blocks had 82,000 events, and its files, syncs and commits took about 700 of 3,250 ns. A range may now have 65,536. What is left there
is the chain's own: SHA-256 of headers and leaves takes 230 ns an event, and the checkpoints' signatures 250.

At 20,000 events a block the 64 under a checkpoint are 250 MB. That counted as a fault: the worker dropped 144 MiB, fetched them again and held them. Blocks that are sealed as they arrive are not
held, so their limit is now 448 MiB.

## Wider dictionaries

Between machines time follows the bytes, so we counted what sharing would save. These are bytes an event of contracts and addresses with their IDs, worked out from one segment's columns. None
was built again: format 1 had the last.

| Dictionary | 200M accounts, 1M contracts | 2M and 20,000, more skewed |
|---|---|---|
| **For each page** | **26.8** | **24.8** |
| For each 4 pages | 25.4 | 22.4 |
| For each page, and the segment's 4,096 commonest of each kind | 23.6 | 19.5 |
| For the segment | 22.1 | 16.7 |

The third row would save 5% of all bytes at the full population. But a look-up would read 160 KB more, in a second place, beside its page's 220. Look-ups must not get slower, so pages stay alone.

## Against 0.2.0

`harness backfill` with new seeds, in turn, 0.2.0 first. This version is e9e22b9, and so has the [cheaper copies](copy-cost.md) and [index](index-costs.md) too. The host was noisy. Every answer was right.

| Profile, seed | Version | Thousand events per CPU-second | Ratio of medians | Seconds | Bytes an event | Peak MiB, median |
|---|---|---|---|---|---|---|
| `uneven` at 40M, 270201 | This one | 854, 809, 879 | **1.22** | 10.0, 11.1, 9.6 | 61.2 | 1,774 |
| | 0.2.0 | 707, 699, 678 | | 10.9, 11.2, 10.8 | 46.5 | 1,770 |
| `sparse`, 270202 | This one | 396, 456, 383 | **1.58** | 6.0, 5.4, 6.3 | 80.3 | 1,314 |
| | 0.2.0 | 264, 238, 251 | | 7.3, 8.0, 7.7 | 104.1 | 1,247 |
| `huge-blocks`, 270203 | This one | 823, 931, 1,106 | **1.67** | 8.2, 7.0, 5.9 | 54.3 | 2,199 |
| | 0.2.0 | 501, 556, 665 | | 10.7, 9.7, 8.3 | 43.4 | 3,219 |
| `million-contracts`, 270204 | This one | 740, 620, 774 | **1.15** | 8.9, 10.2, 8.2 | 69.9 | 2,189 |
| | 0.2.0 | 731, 644, 581 | | 7.7, 8.8, 9.6 | 54.2 | 1,937 |

The last ratio is within the noise: its pairs gave 1.01, 0.96 and 1.33. There the lists of emitters add about 80 ns, and the copies have 9 bytes more. An earlier round of `uneven`, before the
buffers and the smaller changes, had 0.99 in its one pair, when 0.2.0 made 951.

With the source taken for a distant one, so that blocks came packed and each worker fetched two ranges, the cores were 2 to 5% idle until the last second or two. That run had no delay on the network, so it does not
show how well the stages overlap between machines.

## What is left

1.5 times needs another 200 ns, and no one change that we know gives 50. Fewer bytes in the indexes would help most, since each costs about 4 ns here and 20 between machines. In sealing, an unpacker only for
consecutive events might save 10, and proving padded numbers by their forms another 12. Smaller reads from the source might keep a page in L2, but the HTTP client has no setting for them.
