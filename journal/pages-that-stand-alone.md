# Pages that stand alone

> [Format 3](format-3.md) has replaced this format. Its pages share addresses and contracts again, and it is no longer Parquet.

## The problem

In format 1 a segment had one sorted dictionary of addresses and one of contracts. Sealing was the largest cost of an event, 504 of
1,390 ns, and it worked on 25 MB at a time: it sorted 1.3M keys, and then read them back at random. A row took 13 reads and over 1 MB, since
its columns and dictionary pieces lay all over the file. The sorted dictionary's one merit was to rule out a segment, which the
locator now does better. A block also cost 290 bytes however empty it was.

All figures are from `examples/costs.rs`: 500,000 events, 244 to a block, with 200M accounts and 1M contracts. Reads go through a store that
copies and hashes whole 64 KiB chunks. **The 32 cores had a load of 60 to 150 from compilers**, so times are inflated, and the same binary varies by
half. Old and new ran side by side, and we give the median and the best of 21. Sizes and reads are exact.

## The result

| | Format 1 | Format 2 |
|---|---|---|
| Sealing, ns an event; format 2 gives the locator's keys too | 530, 467; again 399, 363 | 361, 279; again 254, 204 |
| The same with blocks of 20,000 events; of 5 | 564, 383; 1,350, 1,087 | 393, 292; 1,161, 924 |
| Bytes an event: records, events, outcomes | 1.4, 46.4, 1.5: **49.3** | 1.0, 52.1, 0.7: **53.8** |
| The same with blocks of 5 | 40.7, 64.6, 7.3: **112.6** | 16.1, 60.7, 0.7: **77.5** |
| A wallet's transfers in a known page | 1.05 ms, 14 reads, 1.3 MB | 0.11 ms, 1 read, 0.26 MB |
| A transaction's, with all columns | 2.4 ms, 53 reads, 9.4 MB | 0.11 ms, 1 read, 0.26 MB |
| Scan of `events`; of `transfers`, best ns an event | 245; 53 | 135; 41 |
| Of their `token` and `amount`; their count; `undecoded` | 19; 3.5; 22 | 21; 3.2; 22 |
| One token's transfers with no locator | 2.2 ms, 3 MB | **3.6 ms, 13 MB** |

Narrow scans gain nothing: they unpack less, but hash half as much again, because each page's columns are rounded to chunks. A filter
that nothing locates, such as one on `topic0`, must now read a column of every page. That is the price.

## The size of a page

| Events | Bytes an event | A wallet in a known page | `token` and `amount` of all transfers: MB read |
|---|---|---|---|
| 1,024 | 57.8 | 0.06 ms, 131 KB | 28.8 |
| 2,048 | 55.5 | 0.08 ms, 196 KB | 26.7 |
| **4,096** | **53.8** | **0.13 ms, 262 KB** | **19.9** |
| 8,192 | 52.7 | 0.15 to 0.24 ms, 390 to 520 KB | 15.3 |

Sealing differed by less than the noise: the best runs were 275, 236, 204 and 303 ns. 4,096 is the smallest within the budget of 55 bytes, and a
tenth of a millisecond is already less than the round trip that asks for it. The contenders differ only in `PAGE_EVENTS`.

## What each change gave

They were built together, so times are shares of profiles, against BLAKE3's in the same profile. Take them as rough.

| Change | Gain |
|---|---|
| Dictionaries for each page, unsorted | No sort, and a read-back that stays in the cache. It costs about 5.7 bytes |
| Looking a block's addresses up in one loop, in a 64 KiB table that is cleared for each page | Writing went from 2.6 times the hash to 1.2. The first try looked each up as it was parsed, in 256 KiB that were never cleared, and waited for every slot. The small table costs 0.04 bytes |
| Looking them up for a whole page, not a block | From 0.4 times the hash to 0.27. In a cluster it had taken 1.3, with most samples on the load of a slot: we think that the table left the cache between blocks. That was not measured again |
| Two passes that find each address's first use, so that no loop reads what it writes | Nothing, and it cost 0.2 bytes, or 1.2 in huge blocks. It is in the history, just before the line above |
| Outcomes by shape | Four events in five are never decoded. Decoding and the anti-join took 100 to 135 ns, and now take about 15 to 35 |
| Outcomes without positions | 0.8 bytes. The decoder's rows are paired with the events by position before they are stored |
| Decoding from the block that was unpacked for its hash | About 3% of sealing. We expected 8%: most of the second unpacking was mispredicted branches, which only moved |
| A Parquet row for each page, not each block | 13 bytes an event at five to a block, before the dictionaries' cost |
| Records without hashes that follow from the rest | 123 of a nearly empty block's 203 bytes. A scan of `blocks` costs about the same, as it checked each hash already |
| A transfer's amount is never stored as an address | A sum need not read the address column, a third of a page. One odd amount would otherwise force it |
| Keys from the dictionaries | Under 5 ns, where hashing each word and removing repeats needs a set |

## Where the time and bytes are now

Shares of one profile of sealing. They are scaled to 235 ns, about what a less disturbed run takes, and set against the estimated floor:

| Stage | Share | At 235 ns | Floor |
|---|---|---|---|
| Parsing and splitting, with the bodies' first touch from memory | 24% | 56 | 26 |
| Dictionaries, before the last change to them | 10% | 23 | 41, estimated too high |
| Writing pages | 4% | 10 | 3 |
| Reading back | 22% | 52 | 15 |
| Content hash | 25% | 58 | 39 |
| Decoding and the anti-join | 6% | 14 | 2 |
| Transfers, keys and records | 9% | 22 | 4 |

No instruction stands out in the two loops that are left. At five events a block over half is hashing: BLAKE3 takes a 1 KB body one round at a time. Hashing
sixteen blocks abreast would save perhaps a third there, but the library offers that only as an unstable interface for its benchmarks. [It has since been built.](sealing-in-short-loops.md#sealing)

Bytes: addresses 17.9, trimmed words 10.3, transaction hashes 10.1, contracts 9.0, shapes 2.1, forms 1.9, counts 0.5. Only 2% of a page's contracts
are among its addresses, so one dictionary for both would save little.

## Parquet

pyarrow and DuckDB read all three files, and agreed on every value but the times, which we did not compare. A row group for each page costs 0.15 bytes an event in
footers. We now write the two kinds of page header ourselves, about 20 lines, because the library wants each body as a buffer of its own. The reader parses them, so the directory needs only
one offset for each chunk. Records and events stay two files, since a Parquet file has one schema.

## Format 1

Its reader is the Parquet library and 130 lines that turn a row into a block. A question that meets an old file converts all of it in memory, so
there is one query path. That takes 230 ns an event, or 0.11 s for a segment, and a full one came back as the same blocks. The ledger needs no flag for each segment: a file is old if its epoch is at most the last that the old version granted. Conversion is
the rewrite that compaction already does, and is as safe against a crash.
