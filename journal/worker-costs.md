# A worker's CPU: a tenth less, where two fifths were sought

## The problem

A backfill in [format 3](backfill-in-format-3.md) took about 1,200 ns an event, and 1.6 times 0.4.0's rate needs about 820. Workers compute about 700 of those ns: they unpack, seal,
index and roll up. We set out to remove 300. **That is missed: about 75 are gone.**

## How it was measured

A program did one worker's work on 8M packed events with a million contracts, 310,000 watched wallets and a dictionary of 635,000 contracts. Nothing was stored or sent. The machine had a load of
70 to 400 on 32 virtual Zen 5 cores, and one binary took from 400 to 1,000 ns an event. So two versions always ran at the same time on one core. Each gain is given with its
run's total. One under 5 ns is within the noise.

## What gained

| Change | ns an event | Of |
|---|---|---|
| Each page's transfers are indexed while they are in the cache. Drafts are dealt into 32 groups, and sections get their IDs as they are written. A range no longer holds about 20 MB of transfers and touches | 19 | 500 |
| Prefetches in the lists and rollups | 5 | 500 |
| Prefetches in sealing, where hashing brings in the wallets' filter | 2 | 500 |
| The paddings of a shape's events are checked in bulk, so `Sync` and `Trade` events are no longer decoded one by one. This is from two profiles | 9 | 440 |
| The lists of emitters are written directly, and amounts stay in registers | 3 | 450 |
| Whole chunks are hashed where they lie, a chunk's ring is not copied, and three loops lost a `zip` that was not inlined | 13 | 775 |
| Scratch lists come in four sizes | 7 | 620 |
| The table of first blocks is sharded by the byte that picks a list | 3.6 on each node that takes questions | 545 |

Holders now send small lists of emitters unmerged. Merging took 7 ns in a profile of three nodes, and the change was not timed by itself.

## Whole backfills

These are of `harness backfill` with seed 4711, two versions at once on the same four cores, one run each. `uneven` was cut to 30M events.

| | `million-contracts` | `sparse` | `huge-blocks` | `uneven` |
|---|---|---|---|---|
| The backfill threads' ns an event, before and after | 563 and 494; again 616 and 563 | 1,268 and 1,100 | 419 and 382 | Not run |
| All nodes' CPU-seconds, 0.4.0 and 147d756b | 33.5 and 33.4 | 16.8 and 16.5 | 21.6 and 19.5 | 33.0 and 32.8 |
| Bytes an event, the same | 67.2 and 50.4 | 80.0 and 62.5 | 54.1 and 41.2 | 62.3 and 45.7 |

**So at these sizes a backfill takes about 0.4.0's CPU.** The backfill threads are level with its own. The copies save about 110 ns, and consensus takes 25 to 45 more.

## What did not

| Tried | Result |
|---|---|
| A parser that lists each block's shapes, roles by which vectors sort its words, and numbering in two loops | 71 ns before and 69 after. It stays, since it makes three allocations a block for nine, and lets numbering run between the dictionary's look-ups |
| Finding a token's end by arithmetic, which shortens the parser's chain from 12 cycles to 8 | Nothing. Committed and taken out |
| Pages of 1,024 events | 25 ns slower in sealing, and 0.8 bytes more |
| One codegen unit for `segment`, `holdings-index` and `locator` | 3 of 485 |
| The locator's rows compiled for the processor | Nothing |
| A loop of its own for rare flags, and fewer suspects in the check of addresses | 1 of 515 |
| Two sets of BLAKE3's lanes at once, in a standalone program | Three times slower, for lack of registers. The bare rounds take 155 to 210 ns a KiB, and ours 200 to 280 with all else |

## What we learned

**We counted instructions, and the time was in memory.** The parser's rewrite was to save 50 ns by that count.

**A prefetch waits for the TLB.** The dictionary's look-ups take 25 to 30 ns an event with prefetches, as they did with loops of loads: the samples only moved to the prefetch. With
huge pages the same code took 17, and sealing 30 less. But [first touches](page-faults.md) then cost as much on these machines. Huge pages for the dictionary alone would need unsafe code, and one flat list in place of
its chunks. That was not built. Sharding the first blocks gains for the same reason: a batch stays within 6% of the table.

**The allocator's time is cache misses.** Nearly all of it is the first load from the block that it returns, since each size has blocks of its own. Under glibc's allocator, which reuses memory across
sizes, sealing took 20 of 520 ns less. Four sizes won back a third of that. The rest would need every list of a page to be kept for the next.

## Thin blocks

At five events a block, copying memory took 223 of 2,755 ns. A frame had 330 bytes, and passed through a dozen streams and results. Corvid's header now stands apart from its block, as Ethereum's does.
A segment's records are also summarised a page at a time. Checking each window's signature takes 213 ns, and stays.

## What is left

In ns an event, from a profile of 100M events on three nodes that came to 840, taken after the first five changes:

| Stage | ns |
|---|---|
| Unpacking and transcoding | 60 |
| Writing pages, of which the contract dictionary is 29 | 76 |
| Reading pages back, and putting bodies together | 58 |
| The content hash | 40 |
| Decoding, the anti-join and the check of addresses | 25 |
| Keys, signs and kept events | 47 |
| A segment's holdings index | 59 |
| Rollups, and reading the lists on three nodes | 45 |
| The locator | 28 |

Only the hash is near its floor, and we know of no change that would take more than 15 ns from any other row.
