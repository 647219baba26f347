# The locator: any wallet or transaction without a scan

**Its keys, its format and where its runs lie were changed by [owners for the locator](locator-owners.md).**

## The problem

At 11 billion events an unregistered wallet took 0.66 s, and twelve at once a median of 27 s, because every segment was opened.
The budget for an index was 50 ns and 6 bytes an event. A look-up had to stay flat as history grows tenfold.

Earlier prototypes had ruled out filters for each segment (33 GB in memory, and 22,197 probes a key), legs for every account (19 to
24 bytes an event), and a replica in another order (800 ns). That left a list of pages for each key.

All timings here are CPU time on a machine with three times more work than cores. Counts and bytes are exact.

## The entry

| Coding | Bytes an entry | ns an entry | |
|---|---|---|---|
| 32 bits in rows, 36 of key | 4.0 | 25 | Prototype. Over budget with pages of 4,096 events, and 12 bits of page rule out merging |
| Sorted, grouped by key, Rice-coded | 2.5 | 54 | Prototype. Over budget in time |
| **Elias-Fano by bucket, 37 bits of key** | **3.32** | **29 to 31** | `cargo bench -p locator`, with the read-back |

The prototypes had real keys, 1.53 to an event, and ours made-up ones, 6,500 to a page. No key gains from repeating here, so the size is the same.

A counting sort into buckets is all that Elias-Fano needs, since nothing within a bucket has to be in order. An entry costs
`37 − log2(entries on a page) + 2` bits whatever the size of the run, so merging neither saves nor adds bytes. Grouping repeated
keys would save about a byte an event, worth 12 to 20 ns, for a full sort and branching codes that cost more.

With 36 bits a key that is absent would meet 2.5 entries in ten times today's history, and with 37 half that. One more bit costs
0.2 bytes an event.

We expected the sort to be the cost. In the profile of building and merging it is 8%. The read-back is 13%, packing 10%, and **the kernel's
clearing of fresh pages 40%**, which the benchmark overstates, as its store keeps every file.

Keys wait in memory as 32 bits: ten are implied by the tile that they are dealt to, which leaves five for a page within a group of 32.

## Merging

`cargo bench -p locator -- 120 750 1 1000` has the 750 runs that a backfill of 11 billion events leaves on 120 stores. They are thin,
but a row has its real size. Stores share one process and call each other over TLS. Each read hashes its 64 KiB chunks, from memory.

| One key, on 21 pages | Reads | MB hashed | CPU-ms, all nodes | Median | p99 |
|---|---|---|---|---|---|
| 750 runs, as backfill leaves them | 750 | 50 | 22 | 6.8 ms | 19 ms |
| Merged into one | 1 | 0.07 | 0.15 | 0.11 ms | 2.4 ms |

So unmerged runs seemed good enough at once ([the full chain was slower](eleven-billion-with-indexes.md#what-the-questions-showed)), at about 7 cores for 300 look-ups a second, and merging can wait until backfill is over. It
costs 19.5 ns an entry with 3 full runs and 100 with the 750 thin ones, and writes the index once more. A live tip adds about a dozen small runs.

Three ways to merge were weighed, and only the last was built:

| | Why not |
|---|---|
| One node merges 16 runs, level on level | The second level is 20 GB on one node. Capped below that, the runs grow with history |
| Each merge splits its keys more finely, so that all files keep one size | Every file needs its own list of blocks and pages, which soon outweighs its entries |
| **One run of many shards, each a task for any worker** | It needs a merge in the making in the ledger |

No node sees the whole of such a merge, so none can check it. The checksum therefore has `Σ h` and `Σ h × page` over the entries'
hashes. Numbering an input's pages on from `n` adds `n × Σ h` to the second sum, so the ledger itself can compare the shards' checksums, as
read back, with the inputs'.

An entry could name its first block and need no table of pages. That costs four more bits, and leaves the page's end unknown once
compaction has moved it. The table is spread over the shards, and the asking node caches it: 8 bytes a page, or 22 MB today.

## Who indexes what

The first plan handed keys over after a segment's commit. Then a node could see its own segment uncovered before it held the keys, and
read them again. Now keys are offered at sealing and confirmed by the settled block's hash. That also serves compaction, so the tip's
checkpoints are indexed from memory with no code of their own.

Keeping the tip's keys from before the checkpoint would shorten the time for which its 64 blocks are scanned. That is the time of one
compaction in every 128 s, so it was not built.

## In the product

90ef19e, three nodes on one busy machine, the default profile, one run each. Every answer was checked.

| | |
|---|---|
| Building, in the profile of `harness backfill --events 40000000` | 28 ns an event, without making the fingerprints or storing the copies |
| The three runs of 20M events | 95.8 MB, or 4.8 bytes an event |

| `harness wallets` | 2M events | 20M events |
|---|---|---|
| A transaction by hash: median; CPU; read | 4.8 ms; 5.3 ms; 0.5 MB | 6.7 ms; 6.2 ms; 0.5 MB |
| A wallet's last 100 transfers | 17 ms; 32 ms; 15 MB | 29 ms; 43 ms; 21 MB |

The wallets differ between the two, and have 20 to 300 transfers.

SQL needed two changes beside the look-up, made together and not timed apart. A scan read its pieces one after another, which suits
segments, and would make a hundred located pages wait for a hundred round trips: it now reads 16 short pieces at once. And such a scan
counted as wide from about 80 pages, and so queued behind sweeps: a located page now counts for less, and a `LIMIT` for no more pages than rows.

## Just after a backfill

On the full chain, 100 wallets a second had a p99 of 1.8 s in the first minute, and 130 to 170 ms later. The benchmark above had missed it because its store is
in memory. By counting, both suspects are guilty. We did not time them apart, since that takes the full cluster.

| At 750 runs | Before | Now |
|---|---|---|
| A look-up | 750 reads of 64 KiB from cold disks, since runs are written past the page cache. At 100 a second that is 5 GB/s | None: each writer keeps its runs in memory until they are merged |
| Its pages' spans | A remote read for each run that has a hit | They come with the hits |
| A holder that is busy for 50 ms | Counted as silent, so the asker fetched its rows as well | It says that it is working |
| A shard of the merge | 1,500 remote reads, as fast as they would go | About 100 calls, from memory, 2 MiB at a time, and then a rest of twice as long |

With 3B events on 32 workers, straight after backfill, 100 wallets a second then had a p99 of 140 ms, and a transaction 73 ms. That is one run, with no
run of the earlier code at that size.

Larger runs would have cut the reads only fourfold, for as much memory. Sending each key to an owner during backfill would put the merge's bytes on the clock.

`index_backlog` had left merges out, because "nothing waits for them". It now counts them. Large runs are merged only at sixteen, no longer at three: that
many probes cost half a millisecond, and each merge writes the index again. So a chain below about 270M events owes no merge.

## Why it is not half the size

An entry must name one of 2.7M pages, which takes 21.4 bits, and the order of the keys takes about 1.4 more. It has 26.3. Each bit less of key saves 0.18 bytes
an event and doubles the false pages: at 34 bits a transaction would cost two pages today and ten at ten times the history. Only coarser pages would halve it, and every
look-up would read them. Neither was built. Building takes about 33 ns an event, in four passes of 5 to 8 ns and no hot spot.

## Ten times the history

`harness wallets`, three nodes on an idle machine of 8 cores, one run each. The CPU is that of all nodes while 40 questions are asked one at a time.

| CPU-ms; MB read | 4M events | 40M events | Ratio |
|---|---|---|---|
| A transaction by hash | 9.0; 0.5 | 18.0; 0.6 | 2.0; 1.2 |
| A wallet's holdings | 23.5; 15.0 | 48.2; 21.4 | 2.1; 1.4 |
| A wallet's last 100 transfers | 37.0; 15.9 | 101.0; 25.2 | 2.7; 1.6 |

Only the transaction has the same answer at both sizes. The wallets have 20 to 300 transfers, which in the smaller chain more often share a page. Bytes are within
the threefold target. CPU is at the twofold target or over it, and grew more than the bytes. We suspect that the smaller chain is soon all in the page
cache, and did not check.

## What is still weak

- A look-up finds all of a key's pages before any is read. The last few rows of a wallet or token that is on 100,000 to 500,000 pages
  pay for all of them, where a scan from the end would stop early.
- One lost shard discards its whole run.
- The audit samples large runs. An exact check would need the pages as they were when the run was built.
- Until the merge ends, a look-up calls every worker. A worker that restarts, or has sealed over 130M events, reads its runs from its disk.
