# What a whole cluster spends on a backfill

*Partly reversed: [sealing-in-short-loops](sealing-in-short-loops.md) found that the test of the allocator's purge delay could show nothing.*

Each stage had been timed alone, and they added up to about 1 µs an event. Five real nodes took 1.7 µs on 20M events.
`perf record` over all their processes showed why: about a third of the nodes' samples were the kernel clearing fresh
pages. In a virtual machine that cost about a second for each GB, and a short run uses most of its memory only once. So
the work was on memory, and hardly on instructions.

Runs are `harness backfill --events 20000000 --nodes 5`, with 7 workers a node unless stated, on 32 cores with a load of
60 to 160 from other work. CPU time varies by about a tenth between equal runs, so single runs show only large effects.

| | CPU-s | Memory in all, MiB |
|---|---|---|
| Before | 37.4, 34.5, 26.9, 31.8 | 5,058 to 6,397 |
| Sealing as blocks arrive (e0b3cea), and P-256 keys | 28.5, 29.2, 27.7 | 3,627 to 3,814 |
| And no huge pages | 24.2 | 2,945 |
| And all the rest below (2e944db) | 21.9, 20.6, 22.1 | 2,547 to 2,929 |

## Sealing as blocks arrive

A worker used to hold a range's raw blocks, 196 bytes an event, until the last had come. Now each block goes into the
segment's columns at once, and its buffer is free for the next. The price is that a block is encoded before its
checkpoint has vouched for it, and cannot be taken back out. So this path mends nothing: any fault drops the segment,
and the older path fetches the range again. A reply that merely breaks off is resumed at the next block. Nothing is
trusted earlier than before, since sealing still checks every link up to a signed block and hashes what it reads back.

We hoped for more than the 30% of memory that it saved. The columns, the dictionaries, the file and the transfers
remain.

## Fewer and smaller ranges in hand

These three went in together and were not measured apart.

- Three nodes on one machine each took all 32 cores, and each worker fetched two ranges. That put the whole of a 20M
  history in memory at once. Ledger nodes on one host now share its cores.
- A second range is fetched to use the core while the first waits for the source. A source on the same machine is using
  that core, so it gets one.
- A short history is cut into four ranges for each lane, and no range is under 64,000 events, where it was 32,000.

## The allocator

mimalloc asks for transparent huge pages, so a thread that touches a few bytes may have 2 MiB cleared. Without them
there are five to eighteen times the page faults. No setting wins everywhere.

| CPU-s, three nodes | No huge pages (kept) | Huge pages | No huge pages, memory never returned |
|---|---|---|---|
| 40M events, busy machine | 39.8, 42.7, 38.1 | 43.3, 46.0, 45.7 | 40.7, 37.9, 41.2 |
| 100M events, idle machine | 157.2, 161.1, 159.2 | 167.4, 142.0, 145.2 | |

Huge pages were 15% dearer by the medians in the first row and 9% cheaper in the second, with 8 to 19% more memory
there. They stay off for the sake of short runs and of many processes. `MIMALLOC_ALLOW_THP=1` turns them on. We had
guessed that returning memory and faulting it in again was a cost; `MIMALLOC_PURGE_DELAY=-1` shows that it is not.

## Handshakes

P-384 arithmetic was 70% of the CPU when 400 nodes started, and the certificates' keys got the blame. **With P-256 keys
it was still 6% of a five-node backfill**: the key exchange defaults to P-384 too. X25519 now comes first, as does
AES-128, whose own effect we did not measure. Ed25519 keys were not an option, as browsers see the same certificate.

## 400 worker processes

`harness backfill --events 30000000 --nodes 5 --workers 1 --worker-nodes 400 --pause`, one run each:

| | CPU-s | Resident MiB for each process, shared pages included |
|---|---|---|
| Before, at a load of 200 | 411 | 150 |
| With the above, and fewer SQL threads on a node that answers no queries (049309a) | 148 | 93 |
| And no polling until a node is registered, nor a new plan of upkeep for each commit (2e944db) | 134 | 101 |

That is still about a quarter of a second for each process beyond the events' own cost. In the profile of the second
run, three quarters of the samples were on the async threads, mostly in waking up and going to sleep.

## What is left

In the five-node profile sealing and indexing have about 60%, and storing and the rest 40%. The largest items are the
dictionaries (9%), copies on the async threads, most of them for TLS and the disk (6%), unpacking for the read-back
(6%), and BLAKE3 (4% for content, 4% for files). [sealing-cost.md](sealing-cost.md) goes on from here.
