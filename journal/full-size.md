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

The second starts only once the first has worked. Chains, oracles and scripts are prepared on one machine, where the scripts have run with ten processes and 5M events.
