# Why a large cluster's cores waited

## The problem

86 nodes had reached 47% of the throughput per core of 8, with a third of their cores idle ([many-machines.md](many-machines.md)).
We suspected the ledger, since every node applies every commit, and the ring, where one slow store holds up two writers.

We stopped guessing. Each worker now logs the moment at which a range is leased, fetched, sealed, stored and committed. Beside
that we sampled each machine's CPU, tunnel and traffic once a second.

The runs are of 1.5B events on 83 two-core nodes, with eight Corvid replicas of 8 cores. Each is one run, on the same machines,
and every answer was right. The first already had the taper and the feed's spacing, described below.

## Both suspects were innocent

| Mean seconds for a range | Lease | Fetch and encode | Seal | Store | Commit |
|---|---|---|---|---|---|
| 8 nodes, two replicas | 0.07 | 1.12 | 0.83 | 1.06 | 0.06 |
| 83 nodes | 0.08 | **2.22** | 0.56 | 0.66 | 0.08 |

The ledger took as long on 83 nodes as on 8, and storing was quicker. The ranges sat in fetching. Yet the replicas were 40%
idle on average. Their own samples showed why: at any moment four or five were saturated, and the others had little to do.
Equal machines served between 390 and 690 MB/s at most.

With a fixed number of ranges in flight and endpoints taken in turn, the ranges collect at the slowest. The remedy that we had,
passing over an endpoint whose last range was slow, made a second fault. A node fetches only about one range a second, so what
it knew was some ten seconds old, and all nodes learnt the same thing at once. One replica went from saturated to a fifth of its
rate for 15 s.

## Options

| | W, seconds | Idle share of the nodes' cores, seconds 5 to 25 | Fetch: median, p99 |
|---|---|---|---|
| Pass over endpoints by their last pace (c10dde3) | 32.7 | 5 to 32% | 1.6, 8.4 s |
| The same, with three ranges fetched for each worker and not two | 29.9 | 2 to 13%, in every third second | 2.2, 9.7 s |
| **Leave a slow reply at a checkpoint, and go on at the next endpoint** | 29.7 | 1 to 12%, mostly under 4% | 1.6, 4.1 s |

A third range hides the imbalance for half as much memory again, and makes the worst ranges slower, which holds W back.
Leaving remembers nothing about any endpoint. A reply is slow if it has taken 1.5 times the median of the node's last sixteen.
So a slow endpoint keeps a range only briefly, and each serves what it can. Little is wasted, as a slow reply has nothing
buffered. 1,133 replies were left in 3,326 ranges.

The median alone had a trap, which showed as a test that failed 5 times in 361. With one of two endpoints crawling, half of the
replies crawl. If the first two did, so did the median, no reply was ever left, and so it stayed: 28 s for a history that
takes 11. It looked like a flaky test until we printed the paces. A reply is now also slow at eight times the best of the sixteen.
The unchanged test then passed 600 times in 600. A lower quantile would have done too, but would leave more replies
in a healthy cluster, where a third already are; eight times the best should seldom come before 1.5 times the median there.
That is reasoned, and was not measured at 100 nodes.

In the steady part each of the 83 nodes then took in 147 MB of raw blocks a second, and each of 8 nodes about 150.

## The end of the run

The last ranges were meant to shrink so that all workers finish together, and on one machine they did. But history is cut by
the first member to see it, before most nodes have registered, so the taper was made for a handful of nodes. We could have
told the members the cluster's size in their configuration, which is wrong as soon as a node is added. The number of range
leases in the ledger is always right. So a member waits until two ranges are left for each lease, and then submits `Split`.

`Split` is a new command, and not a new meaning for `Settle` or `Acquire`. A stored log is replayed by the new code, and a
command whose effect had changed would refuse the commits that follow it.

The end of the run, with the rate falling, now lasts about 2 s. On other machines it had been 7.

## The feed

A member sent each mirror a batch as often as every 2 ms, so its messages grew with the nodes times the commits. Now the
spacing grows with the mirrors that it feeds. We did not measure this apart.

## Where a busy node's time goes

From `perf` on two nodes, as shares of both cores:

| | |
|---|---|
| Fetching, sealing and indexing | 43 to 49% |
| Async threads: TLS, hashing and writing copies | 16 to 17% |
| The machine's tunnels and their kernel threads | 21 to 24% |
| Page faults, within the above | 6% |

Huge pages, on half of the nodes of one run, changed nothing (623 and 637 ticks of CPU a GB, against 634 and 580 without).
