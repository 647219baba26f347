# What the archive costs

Each W and each admin's change now waits for two requests to the archive, one after the other: a look at the last entry, and the write of the next. It also waits for two more
commits of the ledger.

`experiments/archive-cost/measure.py` runs a demo of five nodes on four cores. It times 20 checkpoints, from their publication until a node shows that W, and then 50 additions of a user.
These are debug builds, on a machine whose 32 cores had a load of 65 to 150 from other work, with the nodes and MinIO on one shared disk. **So only the differences between
rows mean anything, and those roughly.** The rows were run in turn, three times. The first is the last build without the record, which also had the old query log.

| Archive | Lag, median, ms | Lag, worst | A change, median | A change, worst |
|---|---|---|---|---|
| None | 89, 48, 34 | 327 | 54, 20, 53 | 446 |
| A folder | 114, 113, 80 | 471 | 64, 47, 50 | 487 |
| MinIO on loopback | 162, 121, 94 | 372 | 103, 67, 51 | 453 |
| MinIO, with each reply 30 ms later | 244, 222, 169 | 446 | 141, 161, 133 | 457 |

A folder adds about 50 ms to the lag, and a bucket that is 30 ms away about 150 ms. The 30 ms cost 75 to 100 ms of lag, where the two requests explain 60. The rest was not traced.
The worst cases are the machine's, since the first row has them too. All are within the 1 s that a healthy cluster may lag.

The look before each write could be dropped, or made beside the write. It is kept, because it is what keeps [an archive that went back](archive.md#finding-the-last-entry) from getting a hole.

## Requests while nothing happens

By the code's intervals, each voter looks for a new entry four times a second, and looks at the marker and the roll call once. A look that finds nothing also reads the marker. That is
about 11 reads a second for each voter, or 140 million a month for five: $57 at S3's list price of $0.40 a million. Half of those are of the marker. A bucket cannot be unmounted, so
they could be made far less often there. That was [done later](fewer-requests.md).

## Backfill, with release builds

`harness backfill --events 50000000`, 0.4.0 and this version in turn, with a new seed for each pair. One long fault scenario ran on the same 32 cores, so the pairs are noisy.

| Version | Thousand events per CPU-second | Million events a second |
|---|---|---|
| 0.4.0 | 1,054, 837, 833, 851, 819 | 7.7, 5.7, 6.0, 5.9, 5.0 |
| With the record, in a folder | 857, 768, 893, 809, 779 | 6.8, 5.9, 6.9, 5.7, 5.5 |

The medians differ by 3% in CPU, which is within the noise, though four pairs of five favour 0.4.0. The new version also has DataFusion 56 and more token events.

Two earlier runs of this version gave no result, and my filter had hidden why. I suspected a slow sync in the archive, and tried 45 more runs, some beside a busy disk.
None failed. The files' times then showed that the build had not finished, so there was no program to run.
