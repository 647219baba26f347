# Three ways to store a backfill, between machines

## The question

*How many events a second does a core certify when bytes cross real links, and which way of writing to the archive should be the default?*

One machine cannot say. There a copy costs a few system calls, the archive is a folder on the same disk, and [the ways differ by less than the noise](history-in-the-archive.md#straight-to-the-archive-or-an-upload-behind).
Between machines, [links took 38% of the cores](eleven-billion-again.md#32-workers), in proportion to the bytes. These are the bytes that an event sends to other machines:

| | Stores | Bucket | Bytes sent |
|---|---|---|---|
| 0.4.0 | 3 | No | 134 |
| Upload behind | 3 | Yes | 152 |
| Straight, beside two stores | 2 | Yes | 101 |
| Straight, beside one store | 1 | Yes | 51 |

Six nodes are the fewest that give each of three zones a choice of stores. They have two cores each, so that one MinIO's link is not the limit.
With four cores for MinIO and eight for Corvid, that is 24 cores for about a quarter of an hour.

## The race

200M events with a million contracts and 200M accounts, seed 270801, and no faults. 0.4.0 raced 03b477b1 with `experiments/archive-cost/ways.patch`, in turn, three times each.
The machines were rented AMD EPYCs without AVX-512. Their traffic ran through tunnels on their own cores, and their hosts took about a seventh of the nodes' time away.

```sh
ledgerproof corvid serve --profile p.toml --dir corvid --listen 0.0.0.0:7400 --start-time-ms T    # two machines
minio server data --address 0.0.0.0:9000                                                          # one
ledgerproof node --config NAME.toml                                                               # six, all at T
harness backfill --url ... --ca ca.pem --oracle oracle.bin
```

The clock runs from T until every fund's holdings are right, and every answer was. "Busy" is all that a machine's cores did, tunnels included.

| | Seconds | The nodes' machines busy, s | MinIO's busy, s | Events a second per core, median |
|---|---|---|---|---|
| 0.4.0, 12 cores | 64.4, 58.3, 50.0 | 589, 544, 467 | | 286,000 |
| Upload behind, 16 cores | 79.9, 65.7, 64.8 | 737, 605, 611 | 157, 112, 101 | 190,000 |
| **Straight, beside two stores** | 58.9, 53.9, 48.0 | 559, 506, 455 | 104, 124, 99 | 232,000 |
| Straight, beside one store | 51.5, 39.0, 40.5 | 459, 374, 375 | 139, 87, 100 | 309,000 |

Every way got quicker from round to round, so compare within a round. One node of the first upload-behind run was also being profiled.

- **Writing straight beats an upload behind** in every round, by 18% to 26% of the time.
- **With the bucket's cores counted, the default makes 0.81 times what 0.4.0 does for each core.** Without them it makes 1.08 times. The goal was 1.5. We had expected about 1.3 from the bytes alone.
  But the nodes' processes used 293 to 376 CPU-seconds, against 268 to 348 for 0.4.0, so only the tunnels gained.
- MinIO's machine took 500 ns an event and was half idle. Three cores would have done.
- In a profile of one node, the shared async threads had 13% of the machine and consensus 9%. Every node applies the contract dictionary and loads the lists of emitters, so those grow with
  the number of nodes. They stop growing with history once most contracts have been seen, which at 200M events they have not.

## The choice

One store beside the bucket is a quarter quicker, and as safe against loss. We kept two. With one, a single stopped node sends its share of every question to the bucket, at 30 ms or more
for each read, and with the bucket out too those questions fail. `scenarios/long/archive.toml` forbids that. Making the second copy after the backfill would pass it, but only moves the same work past the clock.

## What else it showed

In two of the nine runs with the new format, a background audit rejected a segment's holdings index, and the last answers came 7 and 9 s after W, not 3. No run on one machine had shown that.
The index was right, but [reading that code found a wrong mark](bugs/emitters-left-out-wrongly.md).

The cluster was held for 23 minutes, which is 10 core-hours.
