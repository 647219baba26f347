# Format 3: a quarter fewer bytes, and reads that cost by their answer

## The problem

A backfill waited for the disk. An event wrote 202 bytes in three copies, and the same run was three times as fast in memory. Of the 67
bytes in a copy, 55.7 were the segment's own files. Two other costs came from the same layout. A sum of transfers read 1,242 MB to use
141, because amounts lay among all events' words. And one row of a page cost 310 KB, because finding an address meant reading all of them.

The aim was 42 bytes an event for a segment. [Another entry](transcoding.md) has the CPU of sealing.

All figures are from `examples/costs.rs`: one segment of 500,386 events, 244 to a block, with 200M accounts and a million contracts of
each kind. Its dictionary has the 424,938 contracts with three or more events in the 30 segments before. Sizes are exact. **Times are
rough**: the machine had a load of 40 to 55 on 32 cores, and one binary varied by half between runs.

## Where the bytes went

With a window of 4 MiB, which the next section explains. The figures for format 2 are of a whole store at 44M events.

| Bytes an event | Format 2 | Format 3 | By |
|---|---|---|---|
| Addresses | 16.55 | 14.56 | Pointers to earlier pages |
| References to them | 2.63 | 1.52 | 4-bit codes for "new" and "one of the last seven" |
| Contracts and references | 9.75 | 3.07 | IDs, the same codes, and pointers |
| Transaction hashes | 9.94 | 10.14 | Unchanged; the samples differ |
| Other words | 10.32 | 10.33 | Unchanged |
| Their forms | 1.92 | 1.18 | 4 bits |
| Shapes | 2.10 | 0.56 | A bit for a transfer, 4 for most others, signatures once a segment |
| Counts and footer | 0.71 | 0.27 | 4 bits, and no Parquet |
| Outcomes | 0.69 | 0.02 | One for each shape, and exceptions |
| Records | 0.92 | 0.68 | 4-bit counts |
| **All** | **55.5** | **42.3** | |

With the window that was chosen it is **42.1, so the aim is missed by 0.1**, and by more in a short backfill, whose first segments have no dictionary and take 45.2.
Blocks of 5 events went from 73.9 to 59.4, and blocks of 20,000 from 47.1 to 37.2.

## Sharing addresses between pages

Counting on paper, IDs and short codes alone gave 43.5. Format 1 had one dictionary for a segment and was dropped because a row then
took 13 reads and sealing had to sort. But once a read fetches single values, it does not matter which page a value is in. So an address that
an earlier page has is a pointer to it. Addresses are cut into 18-byte cells at multiples of 18 in the file, so a pointer is a distance in
cells, and needs no table.

| How far back | With the dictionary | With its first 65,536 | With none |
|---|---|---|---|
| No pointers | 43.58 | 44.89 | 49.49 |
| 1 MiB | 42.01 | 43.17 | 46.07 |
| 4 MiB | 41.71 | 42.81 | 45.14 |
| **8 MiB** | **41.41** | **42.44** | **44.50** |
| The whole segment | 41.33 | 42.28 | 44.07 |

These are bytes an event of the events file, which had 54.0. So the codes and shapes by themselves save 4.5, pointers by themselves 5.0 more, and the
dictionary by itself 5.9. Together the last two save 8.1, as they compete for the same contracts. The last row is held back by the writer's table of 131,072 slots.

**Part of the gain belongs to a short chain.** In the simulator a quarter of the transfers pass on what arrived a few pages before, and that distance
grows with the chain's length. We estimate that at 11B events pointers save about 1 byte beside the dictionary, not 2.2. That was not measured.

The price: the events of one block now take 17 reads in place of one, though of 126 KB in place of 327. A scan must keep the window's cells.

## Finding a row

The last two bytes of each address and hash are a column of their own, which costs nothing. A search compares those, 7 KB a page, and one
wanted value matches by chance in one page of twenty. One byte would have matched 13 entries of every page.

We also worked out a dictionary sorted by its first byte, in which an address is found with one small read. It needs a full-width reference for each use, and
came to 0.3 to 0.7 bytes an event more. The references must be read either way. It was not built.

| | Format 2 reads | Format 3 reads | Its CPU against format 2's |
|---|---|---|---|
| A transaction's transfers in a known page | 327 KB | 40 KB | 0.30 to 0.35 |
| A wallet's | 262 KB | 53 KB | 0.60 to 0.70 |
| All amounts of transfers | 15.1 MB | 2.0 MB | 0.24 to 0.27 |
| With their tokens as addresses | 20.0 MB | 3.1 MB | 0.46 to 0.54 |
| All columns of `transfers` | 34.7 MB | 17.1 MB | 0.93 to 1.03 |
| All columns of `events` | 34.7 MB | 21.3 MB | **1.16 to 1.24** |
| `undecoded` | 19.4 MB | 8.8 MB | **1.11 to 1.22** |
| The events of one block | 327 KB | 126 KB | **1.07 to 1.26** |
| All that the holdings index wants | 27.1 MB | 16.6 MB | **1.09 to 1.28** |
| A transfer by block and amount, as for a statement | 327 KB | 143 KB | **1.36 to 1.48** |

The ratios are of three rounds with both programs on one core at once. Their store is in memory, so it copies and hashes but makes no system call.

Format 2 was read in chunks of 64 KiB, and format 3 in leaves of 4 KiB. **A row costs 40 to 50 KB, not the few that we wanted.** Nearly all of that is the
page's narrow columns. Less would need a locator that names something smaller than a page.

Two first versions were worse than format 2:

- A wallet took 114 KB and 0.19 ms. Every event whose shape could hide a name was fetched, about three a page, and lists were laid out for all 4,096 events.
  Forms now rule those events out, which needed a new check at sealing: no word under 2^160 may have a longer form than it needs. The few rows that remain become a page of their own.
- Scans of all columns took 1.7 times as long. Part was the benchmark, which hashed each leaf apart. Part was keeping whole pages for the window, so that every
  new buffer was cold. Only the cells are kept now.

Reads of whole events are still slower. In their profiles the new cost is fetching contracts from the dictionary and cells from earlier pages, both of which miss the cache.
A transfer by amount also fetches every event of its block, since no narrow column can pick it.

## Not Parquet

Format 2 was Parquet with a row for each page, and its words were already in our own encoding. Another reader could open it, but needed
a page of code to get an event. The users' manual promises Parquet only for exports. Parquet has no encoding for 4-bit codes with escapes or for pointers, so format 3 would have been
nineteen blobs in a row, with 0.15 bytes an event of footers. The container is now a list of lengths. A test has a second reader that follows only the specification.

## Outcomes in the events file

At 0.02 bytes an event, a file of their own would cost more than it holds: a sync on three stores for each block of the tip, and a request to the archive. The ledger needed no new
field, as a decoding may name the events file. A later decoder version still gets a file, since files never change. Losing the outcomes now means losing the events, which was always the larger loss.

## Earlier formats

Format 2 goes the way of format 1: a question converts the file in memory, and upkeep rewrites it. That keeps one reader. The cost is that look-ups on a large upgraded
cluster are slow until upkeep is through, since each segment that they touch is converted whole.
