# What fetching costs

*Partly reversed: [packed-codec](packed-codec.md) replaced zstd, and [sealing-in-short-loops](sealing-in-short-loops.md) found that refaulting did cost.*

Measured with `cargo run --release -p ingest --example pipeline`, as thread CPU time, in ns per event, on a busy machine.
Sealing took 500 to 740 in the same runs.

| | Parsing, copying, hashing | Socket reads | Runs |
|---|---|---|---|
| Uncompressed, every block hashed on arrival | 123, 119, 139 | 41, 44, 60 | 50M events, 4 workers |
| Uncompressed, hashed only when sealed | 46, 56, 61 | 35, 44, 52 | the same, in turn with those |
| zstd, hashed only when sealed | 163, 193, 169 | 12, 14, 11 | 20M events, 8 workers |

## Compression

zstd takes the stream from 196 bytes an event to 56 (lz4 gives 69, and was no cheaper to open). On loopback it adds about
90 ns to the worker, an eighth of its whole cost, and buys nothing. Between machines a byte costs about 10 ns at both
ends together, so the 140 bytes saved are worth some 1,400 ns. The default therefore goes by the endpoint's address. The
second half is arithmetic on an earlier measurement of the network, not a run of this code between machines.

## Hashing once

Every block was hashed twice: on arrival, and again when the sealed bytes are read back. Only the second is a proof,
since it covers what is stored. The first is what lets a worker mend or name a fault.

Since 01731ff a node skips the first until a haul fails. It then fetches that haul again with the hash, and stays so for
30 s, or while any gap is open. That saves about 70 ns an event, more than the 45 that I expected of one BLAKE3 pass. The
price is that a node's first fault is found up to one fetch and one seal later.

## What was not the problem

A profile gave 15% of the backfill threads' time to the kernel zeroing pages, so I suspected the allocator of returning
and refaulting the raw buffers. With purging off (`MIMALLOC_PURGE_DELAY=-1`), sealing and fetching took 779 and 773 against
883 and 756 with it on: no difference that this machine could show. The example keeps every stored file in memory, which
accounts for some of the fresh pages. Ranges of 250,000 events made no difference either (779 and 779), and cost 1.4 bytes an event.

With many short-lived workers it is the problem. In a profile of 63 processes sharing 12M events, zeroing the 10.7 GB that
they touched was a third of all samples, and half of that was outside the backfill threads. One run each gave 39.5
CPU-seconds as is, 31.2 without huge pages (`MIMALLOC_ALLOW_THP=0`) and 30.1 with a purge delay of 10 s. But two like
runs on three nodes differed as much (28.2 and 35.4), so I changed nothing.
