# The new target at full size

## The questions

One machine has 70 GB of disk and no links. It holds about a billion events, and its zones are labels. So it cannot answer these:

1. *How many events a second does a core certify at 11B events, between machines and with the brief's faults?* [The race](race-between-machines.md) made 232,000 at 200M, where the contract
   dictionary was still growing.
2. *What do clients see when a zone is really lost at peak?* Its machines are cut off and lose power, the rest restart without it, and the archive goes away for a minute.
3. *Does it hold at 100B events?* That is the backfill, the target's load, mass imports, each node's memory, and a restore from the archive alone.

A rented machine has 23 GB of free disk whatever its cores, so disks decide the smallest cluster.

| | Nodes | Bucket | Corvid and the client |
|---|---|---|---|
| 11B, for the first two. A copy is 0.55 TB | 63 of 3 cores, which hold two copies, and 6 of 2 cores for the ledger | 40 of 1 core, to keep up with them | 72 cores |
| 100B. A copy is 5 TB | The target's 192 cores as 24 of 8, and workers that make it 400 cores until the backfill ends | About 250 of 1 core, for their disks | About 130 cores |

Only the first ran. Its chain, oracle and scripts were prepared on one machine, where the scripts had run with ten processes and 5M events.

## An oracle that fits

Items never net out on the simulated chain, so funds hold some hundreds of millions of rows at 11B events, by extrapolation from 100M. The oracle kept every balance, at 1.1 µs an event.
It now adds up [a fingerprint](../docs/internals/testing.md#the-oracle) that is linear in the transfers, hashes no block but its marks, and digests only sampled rows.
The 11B oracle took 68 CPU-minutes, or 370 ns an event, and is 9 MB. We had expected 190 ns. A third is the generator, and most of the rest is cache misses in three hash tables.

The 100B chain's checkpoints took 395 CPU-minutes. Its oracle would have taken about 730 more, while the machine's host was taking a quarter to a half of its time away.
We gave it up after 200, and turned to 30B events with the target's 5M wallets. Those checkpoints took 150 CPU-minutes. That oracle had not ended after 440, where we had expected 220, and its
26 threads mostly kept only seven cores busy. The locks of the marks and of the largest fund are the suspects. It prints no progress, so each estimate was a guess from its profile.

**So neither 100B nor 30B was run, for want of an oracle and not of machines.** Next time, time the oracle on a hundredth of the chain with the real funds first, and let it run in parts that can be added up.

## A bucket of many machines

One MinIO's link carries 350 MB a second, and its disk 23 GB. A distributed MinIO would send each byte twice and read a stripe for each range. So each machine of the bucket ran a plain MinIO,
and an nginx on each node chose one by the hash of the object's name. One had the record and the query log, and a script merged listings. That bucket keeps one copy, and its cores and nginx's are counted.

## 11B events

Commit fa30e264, seed 270841, 45M blocks and 1,200 funds. The tip made 5,000 events a second with bursts of 25,000, and a checkpoint every 6.4 s. Round trips took 2 ms or more, through tunnels on
the machines' own cores. Funds were asked for without items, unless it says otherwise. No answer was wrong. The cluster was held for 26 minutes, which is 139 core-hours.

### The backfill

Six nodes were paused for 20 s, a fork of 30 blocks was forced, an event was withheld, the leader was killed and a node's machine was destroyed. The event was listed after 2.0 s, and cleared 0.6 s after its release.
W covered history after 253 s and all funds were right after 256. On 241 cores that is **178,000 events a second each**, where the Must is 265,000.

| Seconds | Events | What limited it |
|---|---|---|
| 0 to 25 | 0.3B | 189 workers proposed the same new contracts at once, and every node applied each proposal. 136 leases ran out with no fault, and the leader lost its place. |
| 25 to 75 | 2.5B | The pauses, and a bucket that was 75% busy with 15% taken by its hosts |
| 75 to 210 | 8.2B | 61M a second, or 253,000 a core. In one node's profile, copies took 16% of the machine, sealing 12% and the tunnel 21%. |
| 210 to 253 | None | Writes that the busy bucket had not taken in time had gone to three stores. W waited for those 14 GB to be uploaded, on idle machines. |

Indexes were merged for another 4.5 minutes, which that figure leaves out. The largest node had 4.1 GiB.

### Questions

| | Median, ms | p99, ms |
|---|---|---|
| Funds at 800 a second, while the locator merged | 16 | 68 |
| Transactions beside them, at 200 | 54 | 124 |
| Wallets at 280 and transactions at 80, once it had merged | 36; 29 | 103; 67 |
| Funds with their items, at 200 | 26 | 128 |
| The whole 2,000 a second while it merged | | 78% of wallets got no answer |
| The same later, on 42 of the nodes, in its first 17 s | 170 to 1,900 | Up to 29% got no answer |
| In its seconds 21 to 25 | 20 to 27 | 64 to 123 |

During 300 imports, other funds' p99 was 249 ms and 4 of 3,407 wallets got no answer, where 40% had timed out in 0.3.0. But the median import took 9.7 s, the worst 57 and the giant 108.

### A zone lost

One zone was cut off in second 26 of that last load, and lost power in second 46. The other two lost power in second 74, and were started in second 77.

| Seconds | Median | Unanswered | Each checkpoint's lag, s |
|---|---|---|---|
| 26 to 29 | 0.6 to 8.6 s | 24 to 46% | 1.34 |
| 30 and 31 | | 70 to 76% | |
| 32 to 73 | 1.6 s and up | 31 to 61% | 1.25, 0.22, 0.08, 0.04, 0.09, 0.13, 0.13 |
| 74 to 115 | | Nearly all | 48 |

So W kept its promise and questions did not. Three faults showed that no run on one machine had:

1. Reads of the lost zone's files went to the bucket, at 1.7 GB a second, which saturated it.
2. After the restart there was a leader within 4 s. Waiting questions then opened 6,800 connections to each member, whose handshakes starved it. Serving took 50 s.
3. Every query node read about 1.4 GB to load the lists of emitters, so holdings got `not_ready` for a minute or more.

We then stopped the bucket for 60 s, under 500 questions a second, with the zone still gone and those lists still loading. Most questions failed, and the client ran out of sockets,
so that run measures little. W moved again within a second of the bucket's return.

### A restore

Every disk was emptied and every source stopped. `restore` took 10.5 s. From the nodes' start, the old W was back after 10 s and all funds were right after 75 s, most of it for the lists of emitters.
A sum over all history then failed for 240 s, since reads that queued behind the busy bucket were given up.

## What was changed after it

Workers now [propose contracts in turns](backfill-at-size.md), a failed load of the lists of emitters goes on where it ended, [a busy bucket sets the pace](backfill-larger-than-the-disks.md) of
writes and scans, and [handshakes to a peer are bounded](bugs/retries-bury-a-slow-peer.md). Each cause was read from the logs and the code. None of these has run between machines.
The overloads were later [repeated on one machine](overload.md), which showed three more causes.

## The release on one machine

[Its figures](../docs/performance.md) come from a contended host. 18e2b1a1, on a quiet one, made 959,000 events per CPU-second against 0.4.0's 781,000, which is the same ratio. Its sums took 0.57 and 0.88 of DuckDB's CPU by day and by token.
But at 2,000 questions a second its p99 was 79 ms for funds and 844 for wallets, and e87bf6e2 left 4% of wallets unanswered. We do not know whether that is the host, or
[the changes for a long history](questions-in-a-long-history.md), which move work to the background and let merges run without rests. The baseline was not timed again.
