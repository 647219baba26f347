# The holdings index in half the bytes, with items

*The index that this describes was replaced by [the index by account](index-by-account.md).*

**Problem.** With a million contracts, a profile of 0.4.0's backfill gave the holdings index 215 ns an event, and taking its input out of
the pages 73 more. That is more than the three copies cost. It also took 6.15 bytes: 2.35 for postings, 2.23 for rollups and 1.54 for
the lists of emitters. The aim was about 100 ns and 2.2 bytes, with room for ERC-721 and ERC-1155 items.

**Both aims are missed.** The index now takes 3.1 bytes with items, and about 220 ns.

| For each event | 0.4.0: ns; bytes | Now: ns; bytes |
|---|---|---|
| Taking events out of pages, with the locator's keys | 73 | About 73 |
| Segments' files | 147; 3.89, with reading the lists | 93; 2.26, of which the lists are 0.70 |
| Reading the lists on three nodes | | 29 |
| Rollups | 68; 2.23 | 26; 0.84 |

The new figures are from `ingest`'s example `index_costs`: 96M events and three workers, on a machine with three times as much work as
cores. They leave out storing and sending. The old ones are from a profile of a whole backfill of 44M events on a less busy machine, so
only the bytes compare closely. Extraction took 89 ns in the example once items were added, and 83 after the changes below, of which the
mistake described at the end was 9.

## Where the IDs go

| Option | Verdict |
|---|---|
| Sort sections by ID, and merge on integers | Answers, pages and shards are in the order of addresses, so each would sort again. A contract may have an ID in one file and none in the next, so a merge needs both orders. Not built. |
| Keep IDs in memory and between nodes | Every reply would depend on how long its reader's dictionary is. Not built. |
| IDs only in files, in the order of the addresses | Chosen. Only the code that reads and writes a file knows of the dictionary. |

The price is a cache miss or two for each token that is written or read: about 9 ns an event in segments' files, read-back included, and 6 in
rollups. So IDs save bytes in the postings, and no time. We had expected them to save both.

A posting's kind, form and length now share one byte, and its block counts from the posting before. An entry has its length in place of
its number of postings. That lets a reader swap the token, cut a shard or skip items without decoding.

## How many segments make a rollup

A fund's tokens seldom repeat within 8 segments, so those rollups were nearly a second copy.

| Segments in the lowest rollup | Rollups of up to 64 segments: ns; bytes | Segments' files in a look-up, on average |
|---|---|---|
| 8 | 56; 1.73 | 4, and 3.5 more rollups |
| 32 (chosen) | 26; 0.84 | 16 |
| 64 | 27; 0.77 | 32 |

That has a price for the largest funds, which now add up more single legs. With 20M events on three nodes, one run each, holdings at random
blocks took 4.2 CPU-ms before and 4.3 after for ordinary funds, 4.8 and 5.8 for the next nine to the largest, and 82 and 96 for the
largest. Its median went from 63 to 111 ms, since it was cut into shards by the size of one segment's file where no rollup fitted. That
estimate is now scaled, which helped little: in one more pair of runs the largest fund took 94 ms and 148 CPU-ms, against 68 and 84.
**So the largest fund is slower** on such a short history. We have not timed the wider rollups and the IDs apart.

## Items

An item's postings follow those of its token, in a run of their own. The other options were an ID in every posting, which makes each 33 bytes
larger in memory, and a second section for each fund, which doubles every directory and plan.

Well-formed ERC-1155 events got a form of their own. Today no rule counts that form, so answers and their warnings are as they were.
An answer that shows items can stop warning about just those events, with no new index.

## Emitters

Each contract's first event of each kind in a segment went through XXH3 and a hash table far larger than the cache. Now a byte for each ID
drops a segment's repeats exactly. Eight bytes for each ID hold the signs that the worker has seen and a block by which it had seen them
all. Only what passes both is hashed. A node that reads the lists no longer merges them first, since the table takes facts in any order.

A fact's place in that table followed the top bits of its hash, which is also the order of the lists. A profile of a short backfill gave the table
2.6% of all time, and we took long runs of full slots to be the cause. The place now follows other bits. That has not been timed apart.

The lists still name a contract by its hash. A fact is listed when it is new, and a new contract has no ID.

## Extraction

NFT transfers and events with a long number were put together whole, only to see whether a number could be an address. That is now read
from the page's numbers, and so are the offsets of an ERC-1155 batch. One vector look-up by shape replaces three passes over the events.

## What is left

The profile has no hot spot. The largest items are single loads that miss the cache: the wallets' filter, the table of first blocks, and
the dictionary. After them come sorting, writing and reading back the postings.

Testing the filter in one loop, in place of three, took 19 ns an event against 10. The loop has no branch, but it is so long that few loads
are in flight. That was undone.

| Not built | Estimated gain |
|---|---|
| A worker also leaves out what the certified lists have, if its node keeps those | 0.25 bytes and 10 ns on three nodes. Nothing where workers take no questions. |
| A leg points to its amount in the segment | 0.7 bytes, but a look-up would read every segment that it crosses |
| Each definition's drafts in a buffer of their own | 10 ns |
