# Where 0.5.0 was slower than 0.4.0

These figures stood in the known issues, which now have only open bugs. They were not measured again, and the page did not give their commands.

| What | 0.4.0 | 0.5.0 | Why |
|---|---|---|---|
| The largest fund's holdings, at 20M events | 34 ms | 197 ms | They list items, which on the simulated chain makes five times the rows. `--no-items` leaves them out |
| A node's first question about a very large fund in each rollup | 177 to 196 CPU-ms | 142 to 303 | It merges up to 31 segments' files |
| The slowest ordinary import while a giant fund is imported, at 20M events | 0.28 s | 0.58 s | |
| Other funds' p99 meanwhile | 51 ms | 174 ms | |

After an upgrade with 24M events on four busy cores, look-ups scanned history for 13 s, until the locator had been built again. Finding a transaction took 5 to 9 s meanwhile,
and a node peaked at 1.9 GB for 0.6. That time grows with history.

## The runs behind other limits

| Limit | What was seen |
|---|---|
| A busy query log writes often | 5,400 writes an hour on three nodes, and 18,800 on six that stalled |
| The members' sockets grow with the cluster | 270 among 30 nodes |
| A large certificate of transactions | A million rows took 17 s and 2 GB |
| A fund that often takes a busy wallet gets `limit` | It had 500 rows for a wallet of 400,000 transfers |
| A silent spare signer slows a backfill | 86 s, where it took 6 |
| A restore from a bucket 30 ms away, on four busy cores | Every node answered 5 to 8 s after the listening, and 12 s after it with as many files as 37 billion events have |
| A lost zone overloads the bucket | At 2,000 questions a second MinIO was saturated, and about 40% failed |
| A restart under that load | 46 nodes took 50 s, and holdings then got `not_ready` for a minute. After a restore, a sum over all history kept failing. [Their likely causes are fixed](overload.md), but neither has been repeated at size |

## The backfill

0.5.0, at e87bf6e2, and 0.4.0 ran in turn on a virtual machine of 32 cores and one disk, with three nodes and seeds 935471 to 935473. Each figure is the median
of three runs, with its range. The machine ran nothing else, but its host was busy, above all in the second round. In 0.5.0 a folder archive has one of the three copies, and holdings include items.

`harness backfill --profile benchmarks/profiles/million-contracts.toml --events 100000000`, with every fund's holdings checked by the oracle:

| | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|
| Thousand events per CPU-second | 620 (562 to 784) | 761 (687 to 945) | 1.6 times. **Missed** |
| Million events a second | 4.08 (2.60 to 4.52) | 5.82 (4.94 to 7.33) | 1.3 times |
| Bytes an event in each copy | 66.9 | 50.5 (50.4 to 50.7) | 52 |
| Peak memory of all nodes, MiB | 4,562 (4,557 to 4,578) | 5,147 (5,061 to 5,212) | |

The clock follows the disk. On other days 0.4.0 made 4 to 5.6 million a second.
