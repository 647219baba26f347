# Where the time goes at 11B events

## The questions

One machine has 60 GB of disk and no links, so it holds under half a billion events. It cannot answer these:

1. *With the index by account, how many events a second does a held core certify at 11B events, with the brief's faults, and where does the rest of its time go?*
2. *Does a wallet still cost one read at that size?* That is the target's 2,000 questions a second, imports, and a new fund of a million wallets.
3. *What do clients see when a zone is lost at that load, when the rest restart without it, and after every disk is lost?*

A rented machine has 23 GB of free disk whatever its cores, so disks decide the smallest cluster. Two copies of about 70 bytes an event, on disks that are at most 80% full, and room for merges, need 96 nodes.
The bucket also keeps replaced runs for ten minutes, which makes about 120 bytes an event and 78 machines. [The script](../benchmarks/machines/README.md) was rehearsed with 15 processes, and then on the fewest machines that have one of each role.

## The machines

| | Machines | Cores | Counted |
|---|---|---|---|
| Workers, stores and query nodes, in three zones | 96 | 288 | Yes |
| Ledger members | 6 | 12 | Yes |
| MinIO | 79 | 80 | Yes |
| Corvid, and the client | 19 | 80 | No |

They are virtual AMD EPYCs, at least 2 ms apart, whose speeds differ. Their traffic runs through tunnels on their own cores. The chain is `benchmarks/profiles/full-size.toml` with seed 270110.
Its oracle and checkpoints took 95 CPU-minutes, or 520 ns an event, where a prototype had taken 277. That includes a fund of a million wallets, and a busy machine.

In each backfill six nodes are paused for 20 s, a fork of 30 blocks is forced, an event is withheld, the leader is killed and a node's machine is destroyed. Each machine samples its `/proc` every 2 s, and the stages of a range come from the nodes' logs.

## The limit

An event has to be fetched (60 bytes), and sent to one other store and to the bucket (66 bytes each, by the target for its size). The first run measured what a byte costs on these machines: 3.9 ns of tunnel at each end on a node, and 10.6 ns in all on a machine of the bucket.

| For one event | ns |
|---|---|
| Sealing, both indexes and copies, at the floors that a study estimated | 370 |
| The nodes' tunnels: 60 + 132 + 66 bytes | 1,010 |
| The bucket: 66 bytes | 700 |
| **All** | **2,080** |

On 380 cores that is **60 s, or 480,000 events a second for each core**, if the cores were shared out ideally and the hosts took nothing. Four fifths of it is moving bytes, so between these machines a byte saved is worth more than any hashing.

## The first run: it never finished

This was a65e654a, with the even deal of index shards (8d040073), in an incremental release build. W covered history after 275 s. **At 780 s no fund had been answered, and we gave up.** By the backlog's fall it needed another 15 minutes.
No answer was wrong, since none was given. The withheld event was listed after 3.6 s. The cluster was held for 19 minutes, which is 140 core-hours.

| Phase | Half of the nodes had finished | 90% | The last | Why the last were last |
|---|---|---|---|---|
| Fetching, sealing and storing ranges | 258 s | 264 s | 273 s | Single writes of copies that took up to 66 s. The three last nodes were no slower than the rest, and lost 10 to 15% to their hosts as most did |
| Writing first runs | About 320 s | About 375 s | 530 s | These are shares of the events that had no run at W. They waited for cores, behind questions' scans |
| Merging and funds' sums | Never | | | See below |

| Until 90% of the nodes had stored their ranges | Nodes | Members | Bucket |
|---|---|---|---|
| Computing: LedgerProof or MinIO, with their system calls | 37% | 27% | 25% |
| Sending and receiving: tunnels and their kernel threads | 34% | 26% | 23% |
| Taken by the host | 13% | 10% | 7% |
| Idle | 15% | 38% | 43% |
| Waiting for the disk | Under 0.3% | 1% | 1% |

The nodes' idle time is mostly the first 20 s, in which the contract dictionary grows, and the faults. Of their 37%, fetching and sealing took 8.4, writing copies 7.2, building runs 4.4, merging 3.2, the ledger 2.8 and the shared async threads 10.9.

| A range's stage | Median | Slowest 1% | Share of the ranges' time |
|---|---|---|---|
| Asking for a lease | 39 ms | 0.4 s | 1% |
| Fetching and sealing | 2.8 s | 10.8 s | 40% |
| Writing copies | 4.0 s | 17.2 s | 57% |
| Committing | 41 ms | 0.9 s | 1% |

**So the machines were busy, and with bytes.** A node sent 314 bytes an event, where 132 would do:

| | Bytes an event |
|---|---|
| To the bucket. First runs are fat, so an event took 83 bytes | 89 |
| To other stores. Both copies of a run's shard left its writer | 127 |
| The emitters' facts of every run, read by each of 102 nodes | 66 |
| Merges' inputs, and copies that were moved | 32 |

The last three rows are worked out from the members' traffic and the files' sizes.

**After W it was a collapse.** There were over a thousand runs in each family, and three things then fed one another:

1. The 760 closing questions found holes, and scanned them through the locator's thousand runs. Those scans outlive their questions, and starved the runs that would have ended them.
2. The jobs for funds' sums sought every wallet in every run. A node received 100,000 TCP segments a second, and spent 24% of its time in async threads, 39% in tunnels and 1% in merging.
3. Stores that were 80% full evicted shards, so the bucket sent 369 GB for those seeks.

Even a wallet with no events got `not_ready`, because every node was still reading the emitters of every run. None of this had shown on one machine, where 100M events make a dozen runs and a call costs no tunnel.
At W, 3.4B events had no run. We first guessed that legs had been dropped, and then that this is just what 96 nodes hold in memory. Reading the code gave a third cause: each write went to the heavier family, so the other starved.

When 15 of the 18 sources were then destroyed, W stalled for 10 to 25 s at a time, probably because the tip kept asking silent ones.
