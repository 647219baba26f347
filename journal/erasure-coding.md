# Three copies or erasure coding

Between real machines a byte moved costs about 10 ns of CPU. At 55 bytes an event, sending two copies costs 1.1 µs, as
much as the whole budget for processing the event. Erasure coding moves less, so we priced it, at the same tolerance:
any two nodes lost.

`experiments/erasure-coding` codes a 48 MiB segment with `reed-solomon-simd` in cells of 64 KiB, and recovers and compares
it for every tolerated loss. Coding and hashing (0.24 ns/B) are measured, on one core of a busy virtual machine. Moving is
not: it is priced at 10 ns/B. Disk and Moved are multiples of the segment's size. "Whole" means that the writer keeps a
plain copy, so that the shards on the others need only survive one more loss.

| Scheme | Nodes | Disk | Moved | Encode, ns/B | Rebuild, ns/B | Write, ns/event | Scan, ns/event |
|---|---|---|---|---|---|---|---|
| three copies | 3 | 3.00 | 2.00 | 0.00 | 0.00 | 1139 | 0 |
| 2+2 | 4 | 2.00 | 1.50 | 0.17 | 1.85 | 880 | 275 |
| 4+2 | 6 | 1.50 | 1.25 | 0.16 | 1.14 | 732 | 412 |
| 8+2 | 10 | 1.25 | 1.12 | 0.13 | 0.83 | 657 | 481 |
| whole, 2+1 | 4 | 2.50 | 1.50 | 0.12 | 1.81 | 871 | 0 |
| whole, 4+1 | 6 | 2.25 | 1.25 | 0.13 | 1.12 | 728 | 0 |
| whole, 8+1 | 10 | 2.12 | 1.12 | 0.10 | 0.83 | 654 | 0 |

The coding itself is about 1% of the cost of moving the same bytes.

Plain coding loses on reads. No node has the whole segment, so every full scan moves most of it. With 4+2 the
write saves 407 ns an event and each scan pays 412: the first `abi add` or audit uses up the saving.

A whole copy with 4+1 beside it is the one worth having. It saves the same 36% of the cost of storing, and a quarter of the
disk, and scans stay local. We kept three copies all the same, for now:

- It needs six nodes, so three copies would remain for small clusters and for the tip: two paths through the commit rule,
  repair, collection and reads.
- A write waits for the slowest of six syncs instead of three.
- One node can answer for a segment instead of three. When it is down or busy, scans and look-ups go to the shards.
- On one machine, bytes are cheap (all three copies cost 0.39 µs an event), and it would save little.

## Priced again, end to end

The table prices storing alone. On the rented machines a node's process took 1.41 µs an event and had 55% of the busy time, so an event cost
2.6 µs in all. "Whole, 4+1" would move 66 bytes an event where copies move 106, and the source's 56 would cross the tunnels as before.
At 10 ns a byte that saves 0.4 µs, or 15%, and only while cores are the limit.

A later profile of 83 nodes gives about the same. Of each node's time, backfill had 45%, the async threads 16% and the tunnels 22%.
Copies were four fifths of its traffic, and three eighths of that would go: about 12 points of those 83, or 14%.

Against that stand the costs above, a repair that reads four shards for one whole copy, and a second stored form of a file, with a
migration. We did not build it. It would pay where disk or traffic between zones is what costs money.
