# The figures of 0.5.0 and 0.6.0

The manual gave these until the index by account replaced what they measured.

## On one machine

0.6.0, at 7effbbcc, and 0.5.0 ran in turn on an otherwise idle virtual machine of 32 cores, with three nodes. Each figure is the median of three runs, with its range.
A folder archive has one of the three copies, and holdings include items. The oracle checked the answers.

The backfill is `harness backfill --profile benchmarks/profiles/million-contracts.toml --events 100000000`, with seeds 604811 to 604813. The questions are
`harness queries --events 20000000 --no-search --seconds 8`.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Backfill, thousand events per CPU-second | 911 (888 to 971) | 958 (907 to 1,014) |
| Backfill, million events a second | 7.64 (4.66 to 7.66) | 7.32 (4.38 to 8.76) |
| Bytes an event in each copy | 50.7 (50.7 to 50.7) | 50.7 (50.6 to 50.8) |
| Peak memory of all nodes, MiB | 5,184 (5,046 to 5,577) | 4,879 (4,851 to 5,437) |
| Holdings at 300 a second, median ms | 3.1 (2.7 to 3.3) | 3.1 (3.0 to 3.3) |
| Their p99, ms | 8.4 (6.1 to 9.6) | 6.1 (5.6 to 6.5) |
| The largest fund's holdings at 10 a second, p99 ms | 35.7 (31.6 to 38.3) | 46.2 (39.8 to 46.8) |
| Its whole statement over HTTP, ms | 225 (203 to 235) | 237 (229 to 305) |
| The same by the command line, ms | 361 (360 to 361) | 406 (390 to 471) |
| Reconciling all funds, with the upload, ms | 309 (300 to 326) | 351 (338 to 396) |
| One token's transfers in SQL over HTTP, ms | 50.6 (44.7 to 55.1) | 50.5 (49.0 to 52.1) |
| The same by psql, ms | 98 (87 to 111) | 124 (99 to 146) |
| All funds at 12 blocks in SQL, s | 1.93 (0.99 to 1.99) | 2.03 (1.93 to 2.06) |

The clock follows the disk. The target for a backfill's CPU time [is missed](against-0.4.0.md#the-backfill).

`harness wallets --singles 200` on the same profile with 30M events gives the CPU-ms of a question. 0.4.0 finished one run, and 0.5.0 two.

| | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|
| A wallet's holdings, from disk | 42 | 29, 38 | A quarter. **Missed** |
| The same from memory | 25 | 16, 23 | A quarter. **Missed** |
| A transaction by hash, from disk | 7.9 | 6.4, 9.8 | Half. **Missed** |
| A wallet's last transfers, from disk | 51 | 23, 34 | |

## Under load

These are of the same machine and commit. `harness mixed --events 30000000 --nodes 9 --zones 3 --rate 2000 --seconds 30` asks from the moment that backfill ends.

| Milliseconds | Median | p99 | Target |
|---|---|---|---|
| A fund's holdings | 28 | 550 | A p99 of 50. **Missed** |
| Another wallet's | 145 | 4% got no answer | A p99 of 100. **Missed** |
| A transaction by hash | 44 | 517 | A median of 10. **Missed** |

With `--rate 1000 --seconds 6 --faults kill,pause,slow --victims leader,zone`, wallets' p99 was 5.4 s just after the backfill, and that of all questions 21 to 204 ms between faults. This is the
worst second's p99 on the other nodes, where none failed. The target is 500 ms.

| | The leader | The leader's zone |
|---|---|---|
| Killed | 320 | 336 |
| Paused | 268 | 424 |
| Slow | 304 | 360 |

The next two figures are of 18e2b1a1. In `harness onboarding --events 20000000`, the slowest of hundreds of imports took 0.58 s, and a giant fund 1.1 s. No other question failed, and their p99 was 174 ms.

With five nodes on two cores, `harness overload` offered ten times their capacity in large holdings. They answered more than that capacity within 2 s, and every request got a reply.

## Between machines

Six nodes of two cores in three zones backfilled 200M events, with MinIO on four more cores, which are counted. Each figure is the median of three runs at 03b477b1, with
its range. [The journal](race-between-machines.md) has the commands, and two other ways of writing.

| | 0.4.0, with no bucket | 0.5.0 | Target |
|---|---|---|---|
| Seconds until every fund's holdings were right | 58 (50 to 64) | 54 (48 to 59) | |
| Thousand events a second per core | 286 | 232 | 1.5 times. **Missed** |

