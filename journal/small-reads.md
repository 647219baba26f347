# Small reads stay small

**A page on the node's own disk is no longer read whole on a miss. See [where a wallet's CPU goes](cost-of-a-wallet.md).**

## The problem

The store checked reads by chunks of 64 KiB, and opened the file for each. Format 3 lets a search read one event's cells, a few bytes
here and there. On the old store that made a wallet dearer than before: its holdings read 22.3 MB, against 9.1 MB in 0.4.0.

## Options

| Option | Verdict |
|---|---|
| Chunks of 4 KiB in the file's hash | Not built. Old files would need a second kind of hash, and the lists in memory would cover 8 GiB of files and not 128 |
| Work a chunk's inner hashes out at its first read, and cache them | Not built. In a long history nearly every read is a chunk's first |
| A quick checksum for each 4 KiB | Not built. The ledger's hash would no longer vouch for what is read |
| **Save the inner hashes of each chunk's BLAKE3 tree** | Built. The ledger and the files stay as they are |

A read hashes its own leaves, takes the chunk's other leaves from the file of sums, and joins all sixteen. The result must be the
chunk's hash. So the saved leaves need no trust and no sync. If they are absent or wrong the read takes whole chunks, and only those can
count against a copy. Scrubbing saves them again.

The library's stable interface for subtrees would hash four lanes at a time, where a chunk fills sixteen, and every write would pay for that.
So `tree.rs` calls the library's kernel, which is public but undocumented. A write does the same compressions as before.

## What it gains

Three nodes, 10M events, 800 to 1,000 questions each, all on format 3. The locator changed in the same step, which accounts for part of the last row.

| KB read for each question | Chunks | Leaves |
|---|---|---|
| A wallet's holdings, on about 29 pages | 22,303 | 3,661 |
| A transaction by hash | 930 | 136 |
| An absent wallet | 207 | 23 |

The wallet's CPU fell from 26.1 to 16.5 ms, in one run each on a machine with more work than cores.

## What it costs

The leaves take 0.78% of a file, or about 0.35 bytes an event in each copy. `stored_bytes` does not count them. Leaves of 8 KiB would
halve that, and were not measured. A bucket is still read by chunks, since there the request costs more than the bytes.

## Kept descriptors

A kept descriptor goes on reading a file that was deleted, which would hide its loss and hold its space. So each read asks for the
file's link count, and collection drops the descriptor. An age limit was rejected because a test of a lost copy would then rest on a time.
The gain of keeping them was not measured apart.

Buffers are not pooled. Clearing them is 1.2% of a wallet's profile, and the allocator already reuses them.

## Rows from memory, pages from a disk

We had expected rows to be cheaper than pages everywhere. But a read that misses the page cache goes to another thread and to the device, and a
page's rows take about four reads. Backfill writes past the cache, so just after it a wallet cost more than in 0.4.0. Now a located page whose narrow
columns are not in this node's memory is read at once with the wide columns that the question needs.

| CPU-ms for a wallet; three nodes, 10M events, one run each on a busy machine | First 60, from disk | Next 300 | All cached |
|---|---|---|---|
| 0.4.0 | 25.6 | 14.9 | 15.1 |
| Always rows | 28.6 | 15.1 | 9.6 |
| **Pages on a miss** | 24.8 | 11.8 | 9.4 |

It reads 4.6 MB for a cold wallet in place of 3.3. So a history that is far larger than memory gains little CPU over 0.4.0. Submitting a question's
reads together, as io_uring would, was not tried.
