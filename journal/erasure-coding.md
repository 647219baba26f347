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

## Built, and raced between machines

With the indexes an event takes 69 bytes, and on 32 workers the tunnels and their interrupts had 38% of the cores, more than the product. So we built the schemes.
`race`, in `experiments/erasure-coding`, stores 32 MiB segments over the product's own connections. Each holder hashes what it gets, writes it directly, and syncs file and
folder. Hashing stands in for sealing, and there is no source and no ledger. The machines had 4 cores. Figures are thousands of events a second on each, in alternating runs of 8 s.

| Scheme | Moved | 14 machines | 12 machines | Idle, % | Ten of 100 paused hide a file, % |
|---|---|---|---|---|---|
| Three copies in sets | 2.00 | 1,112, 1,152, 1,291 | 1,398, 1,141 | 25 to 31 | 2.7 |
| Three copies anywhere | 2.00 | 1,552, 1,656, 1,592 | 1,709, 1,810 | 10 to 14 | 100 |
| Whole, 4+1, in sets of six | 1.25 | 1,853, 1,974, 1,853 | 2,067, 1,999 | 5 to 18 | About 20 |
| Whole, 4+2, in sets of seven | 1.50 | 1,360, 1,760, 1,528 | 1,790, 1,668 | 10 to 26 | About 3 |

The last column is calculated. A set of six has 20 ways to lose a writer and two of its five shards, where two sets of three have two. With 4+2 it takes four of a set's seven.

**4+1 wins the race by 60%, and cannot be had.** It is four times over the limit of 5%. 4+2 keeps the odds, survives any three losses, and wins by a third.

The race flatters both. More than half of 4+1's lead, and all of 4+2's, is had by three copies with as many partners. And in the product, more partners [gained about 10% and not 40](copy-sets.md#what-the-sets-cost-between-machines),
since a worker's link also carries the source's bytes. Of the 333 bytes that cross a worker's link for each event, 4+2 would save 69 and 4+1 103. If time follows those bytes,
4+2 would make a backfill about a quarter faster, at 2.5 disks for 3.

We kept three copies. A commit would no longer mean three nodes that each checked the whole file, and the commit rule, repair, balancing, collection and every read of a
file whose writer is down would get a second path. **On these machines it is the one change left that could reach the targets between machines**, and 4+2 is the scheme to build.

Compressing in transit is no substitute: zstd at level 1 saves 1 to 3% of an events file, and 6% of the smaller files, for 3 to 4 ns a byte.
