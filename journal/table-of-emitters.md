# One stored table of emitters

**Problem.** Marks and warnings need the first block at which each contract showed each sign. Every query node read those facts from every run. [At 11B events](full-size.md) that was 1.4 GB for each node, and holdings waited a minute after a restart.
With the index by account, [the next run](where-the-time-goes.md) sent 730 GB of facts between 102 nodes before W. Afterwards even a wallet with no events got `not_ready`.

The distinct facts are only some millions, or about 80 MB. The rest are repeats: each worker lists a contract once, and so does each merged run. They also lie in thousands of shards, each of which takes two reads.

## Options

The figures are estimates for 11B events and five million distinct facts. Only the last option was built.

| Option | Cost |
|---|---|
| A question reads its own contracts' facts from the runs | A wallet of 100 tokens makes 100 reads in each of 16 runs, where its legs take 16. Tokens are spread so widely that a cache would soon be the whole table. |
| The same from one sorted table, page by page | A hundred reads for a cold wallet. After 200 wallets a node has read as many bytes as the table has, and most questions had one more round trip. |
| First blocks in arrays by contract ID | A contract has no ID when its first fact is listed, and many never get one. So the lists stay, and every node still reads them. |
| Each node keeps its table in a mapped file | It helps a restart, but neither a backfill nor a restore. The bytes would escape the ledger's hashes. |
| Merges drop the facts that earlier runs have | No new kind of file, and 80 MB in all. But a start still reads 8,000 shards, and after a restore each read takes 64 KiB from the bucket: 36 GB for 70 nodes. |
| One worker reads the runs and stores its table | 40 files of 2 MiB for a start, whatever the history, and no read for a question. |

So a question does not read only what it needs, which is what we set out to do. Its probes stay in memory, because any read on demand costs more than the whole table within seconds.

The files are in the order of the hash table's slots, and the reader makes room first. So loading writes memory almost in order, and needs no format of its own.

## A wrong guess

The first table covered the blocks from 0 to the first hole, and a node that had been asked followed every run. In the run at 11B, 31% of the events had no run at W, in scattered holes.
All nodes would have read every run beyond the first hole, as before. The table now has a cover like a run's, and a question whose runs would take over a second waits for the next table.

## What was measured

Six stores in three zones had 6M events, and four of them were restarted. Until each had answered a wallet, they made 556 and 841 reads of files in two runs before this change, and 60 and 139 after it. That took 3 s either way.
**The time at 11B, and the CPU that a backfill saves, were not measured here.**

## What a start still loads

| What | Grows with |
|---|---|
| These tables, at 16 bytes a fact to read and 28 in memory | The contracts that have emitted. Fifty million facts would be 1.4 GB on each query node. |
| The ledger's state | History: [3.5 s for a total restart](catalogue-at-scale.md) at the catalogue of 110B events. The contract dictionary in it adds an entry for 32,768 events at most. |
| A store's list of its own files | Its disk. Reads do not wait for it. |
| A new disk's copies of the query log | The log, up to a tenth of the disk. Questions are answered meanwhile, but `/readyz` fails. |

The runs' directories, the locator and funds' sums are read on demand.

In one run of `harness cold` with 4M events, `restore` itself took 28 s, and six nodes had answered 10 s later. With a bucket, its roll call waits a fixed time for the lost cluster, so much of a restore's minute passes before any node starts.
