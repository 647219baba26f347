# Scans that run where the data is

*Partly reversed: [distributed-joins](distributed-joins.md) replaced the held rows and the merging described here.*

## The problem

A node holds three copies in N of the history, and moving an event between machines costs more than processing it. A
sum over all transfers must not pull every file to the node that was asked.

## The extension, or our own

`datafusion-distributed` supports this DataFusion version, but was not tried. What we need is narrow: placement by
segment, a retry on another copy, and our own authenticated connections. A scan with its filters and partial
aggregate has a property that makes all three simple: outputs for different segments can be concatenated. So a task is
that fragment, as DataFusion's protobuf, plus a list of segments, and any node can run it, any number of times. The
price is that joins and final aggregates are not spread.

The node that runs a task uses its own view, unconfirmed. Each piece names its segment's last block hash, which fixes
the content; a node that lists something else declines.

A task's rows are held until it ends, so that a retry repeats nothing. Holding everything would run out of memory on
`group by tx_hash`, so past 16 MiB the rows flow and that task can no longer be retried. A limit on running tasks
then risks a deadlock: a task stalled by its reader holds a turn that an earlier task is waiting for. So a turn ends
with the first batch.

## Measurements

30M events, 13.5M of them transfers. Five nodes on eight cores of one busy machine, over loopback, so the network
costs less here than it would between machines. CPU-seconds, each the mean of three runs:

| `sum(amount) group by token` | Whole cluster | The node asked |
|---|---|---|
| Files read by the node asked (forced with a `union all`) | 4.4 | 3.6 |
| Fragments sent to the holders | 3.1 | 0.6 |

With a node killed 0.1 s into that query, the same bytes came back in 0.85 s against 0.55 s. With a node paused it took
2.4 s, of which 2 s is the wait before silence counts as failure.

Grouping by event position gains nothing, since no two rows merge: 6.9 of 8.9 CPU-seconds stayed on the node asked.

## Filters that come from joins

Analysts name wallets by joining `funds`, and days by joining `blocks`, so constants alone let few scans skip anything.
DataFusion's dynamic filters are filled in while a plan runs, which is after our fragments are encoded and their
segments chosen. Instead, a wide query first runs the small side of each join and adds its keys as an ordinary filter.
The small side then runs twice, so it must be repeatable: one with a `LIMIT` or a window is left alone.

## Small queries

A plan is first made for one partition, and made again for all threads only if it turns out to be wide. Planning
cost, in CPU-milliseconds with DataFusion unoptimised:

| Segments | One block | `count(*)` | Grouped sum of everything |
|---|---|---|---|
| 25 | 5 | 8 | 20 |
| 25,000 | 5 | 13 | 25 |
| 250,000 | 5 | 76 | 95 |

`LIMIT 10` first took 30 ms, and 38 ms for the newest ten rows, with a whole segment as the first piece. Reading a
thirty-second of that segment first, together with a quicker segment reader, gave 6 and 8 ms.

Query threads run at a lower priority, and own no sockets: a pooled connection that they had opened could later carry
a heartbeat. Their reads and calls hop to the node's main runtime.

## Sharing out the work

On 83 nodes a sum over all transfers kept the cores only 40% busy. Each segment went to a holder picked by its hash, and
each partition took its tasks' rows in order, so one slow task held back the start of others. A segment now goes to
whichever holder has the least so far, each node works through its own queue, and a thread has two tasks, so that one
computes while the other reads. With the quicker [scan](scan-cost.md), counting and summing 4.95B transfers went from
27 s on 87 two-core nodes to 3.1 s on 85 four-core ones.

The same sum by token then still took 11.5 s. Each task of eight segments sent nearly all 20,000 tokens to the one node that
was asked. Simply making tasks longer would hold a thread's turn for seconds, with other queries behind it, and let a
group by wallet fill the memory. So a node that is given a long share still runs it eight segments at a time, and merges
the partial groups itself. If merging does not halve them, it stops trying and sends them on. A lost task is now a whole
share, so its segments are dealt out again among their other holders, where before one holder took them all. On three nodes
at 30M events, a query of 0.6 to 0.8 s gave the same bytes in 1.0 s with a node killed, and in 2.6 s with one paused.

A search with a `LIMIT` used to start 48 whole segments at once, and spent 912 CPU-milliseconds on the first 1,000
transfers of a token. It now tries one segment, then eight, then 64, and each stops at the limit: 220 to 240.
