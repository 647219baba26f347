# Joins and groups on the whole cluster

**Problem.** Only [scans and partial aggregates](distributed-scans.md) left the node that was asked. At 11B events six of 13 audit questions
got no answer. At 40M, on three nodes, a join with `funds` put 98% of its CPU time on one node, and a quarter's recount of transactions was refused
for memory. And a share that had sent 16 MiB could not be run again, so a lost node failed any long answer.

## `datafusion-distributed`

Version 4.0.0 fits our DataFusion, and its transport can be replaced. `experiments/datafusion-distributed` has it find the top holders of 1.5M
transfers on three worker processes, each of which can read every file. The build was unoptimised and the machine busy, so only the outcomes count.

| Halfway through a query of 6.3 s | Outcome |
|---|---|
| A worker is killed, three times | The query fails within 0.1 s, each time |
| A worker is paused | It fails 10 s later |

Its manual says the same: there are no retries. That follows from its design. All stages stream at once, and every task of a stage is fed by every task of
the one before, so no task can be run again alone. We could restart the whole query, but only before the client has a row. That ruled it out. We did not
put our scan inside it, so **its speed on our data was not measured**. It may well be quicker where nothing fails, since it writes nothing between stages.

## What was built

Stages run one after another, and what they write stays on the node that wrote it, as in Spark. If that node is lost, the segments' other holders write it again.

- **Planning goes from the leaves up, and runs each shuffle at once.** We have no statistics: `token = X` may be ten rows or a billion, and a group by
  day looks like one by wallet. After a shuffle the size is known. So the side of a join that seems smaller is written first, and only then broadcast or not.
- **The plan is cut before DataFusion's optimiser has seen it.** Each node optimises its fragment for one thread, and runs a copy for each part. The copies share a broadcast side's hash table.
- **A part that runs out of memory is halved**, by blocks or by hashes. DataFusion's hash join cannot spill. Its sort-merge join can, but would have been a second
  implementation of every kind of join to check against PostgreSQL.
- **Results travel a whole part at a time.** The sender spools a part, and the receiver passes none of it on until it has all. Resuming a stream at a row count would need no spool, but
  a partial aggregate's rows depend on how much memory was free.
- **Nodes no longer merge their groups before sending them.** The shuffle spreads that work over all cores, and an output under 64 KiB rides back on the call.

Writing an output again is sound only if a fragment gives the same rows twice. The first draft kept windows and `DISTINCT ON` out of shuffles for that reason.
Once ties were broken in one way everywhere, that rule went.

## Measurements

`benchmarks.questions` at 40M events with a million contracts and 200M accounts: three nodes on one idle 8-core machine, the median of three runs. The builds were not alternated.
The middle columns are one run of this change alone. The last also have the cheaper scans and groups of the same day.

| | Before: ms | CPU-ms | On one node | Stages: ms | CPU-ms | Both: ms | CPU-ms | On one node |
|---|---|---|---|---|---|---|---|---|
| `sum_by_token` | 620 | 4,561 | 38% | 667 | 4,488 | 457 | 2,890 | 36% |
| `sum_by_recipient` | 2,139 | 11,899 | 83% | 2,562 | 14,597 | 1,150 | 7,200 | 36% |
| `funds_inflows` | 1,159 | 4,601 | 98% | 560 | 2,488 | 476 | 2,260 | 39% |
| `funds_recount` | 2,335 | 13,336 | 98% | 1,604 | 8,836 | 1,388 | 8,005 | 35% |
| `recount_transactions` | refused | | | 415 | 3,109 | 350 | 2,505 | 38% |
| `repeated_events` | 2,567 | 18,686 | 90% | 838 | 6,454 | 624 | 4,649 | 37% |
| `transfers_anti_join` | 2,795 | 6,848 | 79% | 480 | 3,544 | 348 | 2,509 | 37% |
| `events_anti_join` | 2,536 | 18,646 | 96% | 1,763 | 13,658 | 1,104 | 8,481 | 35% |

A shuffle is not free: `sum_by_recipient` took a fifth more CPU time. On one machine nothing is gained by spreading it.

`benchmarks.questions.lost_node` at 20M events on five nodes, one run each. Every answer had the same rows. Seconds:

| | Undisturbed | Killed at 30% | Killed at 70% | Paused at 50% |
|---|---|---|---|---|
| A group by wallet | 0.60 | 0.68 | 0.85 | 2.63 |
| A join with `funds` | 1.04 | 1.08 | 1.16 | 3.48 |
| A join by block | 0.23 | 0.24 | 0.31 | 2.09 |
| Two distinct counts | 1.98 | 2.08 | 2.27 | 3.82 |
| A shuffled join | 1.24 | 2.11 | 1.64 | 11.17 |
| A long export | 0.61 | 0.63 | 0.73 | 2.86 |

The 11 s is a fetch's patience. We left it long, because a node that is wrongly taken for lost costs all that it has written.

## What went wrong

- **A cast loses its nullability in DataFusion's protobuf.** Our check that a step arrives as it was sent refused it, and half of a `UNION ALL` quietly ran on the node that was asked.
  The answers were right, so only a test of the plan's shape showed it. The same check catches a real loss: a window's `FILTER` is dropped.
- **A series has no size.** An endless one was taken for a join's small side, and was being written to disk. A side that passes its guess by far now stays where it is.
- **A timer ran while nobody read.** A join that was still building left its other side's fetches half done, and their senders would have counted as silent. Found by reading, not by a failure.
- **Frames were cut by rows alone.** A row of `count(DISTINCT ...)` lists a day's senders, so 256 rows were a whole run, and each reader fetched every byte. One machine hid it. On 32 the question took 22 s.
  Cut by bytes too, it sends 6 MB where it sent 31, at 30M events on three nodes, and took 9.5 s on the 32.
- **We expected wallets to repeat.** At 3B events, 2.7M transfers have 2.2M recipients and 52M have 33M, so no partial aggregate helps much. A quarter's groups were 1.1 to 1.4 GB on each store, and
  some had only 1.2 GB of room. Their shares went to partners that had no more, and at last to the node that was asked. Frames are now packed (144 MB for 226, at 30M events), and stay in memory when the disk is full.
  That moved the failure on: the next stage's groups had to spill, and could not. Such a part is now halved too. **That was not run again at 3B.**

## Not done

One key's rows still go to one thread. Splitting a hot bucket by the nodes that wrote it is the usual cure, but ours are written again in other groupings after a failure, so rows could be missed.
Reading the large side again, against a broadcast of the hot buckets' partners, would be sound. A slow node is waited for, and its parts are not started elsewhere.
