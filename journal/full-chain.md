# The full chain on 400 cores

[The first attempt](many-machines.md) had 256 workers and took 202 s. Since then [idle cores](idle-cores.md),
[placement](placement.md), [holdings at scale](holdings-at-scale.md) and the source's codec have changed.

## Four cores a node, and not two

About a fifth of the machines in two large requests failed to start, and the
disks allow no fewer than about 85 nodes. So we asked for 100 with four cores in place of 200 with two. Their tunnels carried
it: a node took in 240 to 310 MB/s and sent 160 to 210.

We had two sets of machines, half an hour apart. The same work took a quarter more CPU on the second, whose hosts took more time
away. So compare only within a set. Corvid's replicas had six cores each, and no cache of headers.

## The curve

30M events for each node, or 37M on 82. The clock stops when W covers history, every file has its copies and every fund's
holdings have come back. Every answer was right in each run that finished.

| Set | Commit | Nodes | Replicas | Seconds | Thousand events a second per core |
|---|---|---|---|---|---|
| First | 681d5ce | 8 | 2 | 22.1 | 339 |
| | | 32 | 8 | 20.1 | 374 |
| | | 82 | 21 | 24.9 | 368 |
| Second | 7ac3818 | 8 | 2 | Over 28, three times | |
| | | 32 | 8 | 26.3, 24.6, 25.3 | 285 to 305 |
| | | 100 | 26 | 27.5, 27.7, and twice over 28 | 272 at best |
| | 0.1.0 | 100 | 26 | Over 51 | |
| | fdfd80a | 8 | 2 | 29.8, 29.8, 28.6 | 252 to 263 |
| | | 32 | 8 | 25.0, 23.9, 24.1 | 300 to 313 |
| | | 100 | 26 | 25.1, 25.5, 25.7 | 291 to 298 |

The runs marked "over" were cut off by our own script, whose limit we had set from the first set's times.

Eight nodes are the slowest per core, which flatters the target of 80%. Their cores wait for copies to be stored. Our guess is
the zones: of 3, 3 and 2 nodes, so that two nodes each take half of all files. Against 32 nodes, 100 reach 94%.

### Hedging made its own overload

On 100 nodes, the last fund's answer came 1 s after W in one run, and over 3 s after in two others. In those seconds all nodes
were 85% busy, with 500 TCP retransmissions a second each, and the profile was flat: copies, wake-ups and look-ups of host names.

We read it so. The benchmark asks 800 questions at once, and each fans out to dozens of holders over new connections. A node that
is silent for 120 ms is bypassed, so once all were slow, every call was made twice or three times, and made all slower.

A cap on hedges would deadlock, since a hedge around a keeper makes calls that may need hedging themselves. So each hedge under
way now lengthens the wait for the next (fdfd80a). Around one stalled node hedges end in milliseconds, and the wait stays short.
The next three runs took 1.8, 1.2 and 1.2 s from W.

## The full chain

In each run a 30-block fork began after 8 s, a tenth of the nodes were stopped from second 15 to 35, the leader was killed at 40
and restarted at 45, a machine was destroyed, and one event was withheld. The five members took 40 questions a second.

| | Rehearsal | A | B |
|---|---|---|---|
| Set, commit | First, 681d5ce | Second, 7ac3818 | Second, fdfd80a |
| Workers, and nodes | 352, 86 | 400, 100 | 400, 105 |
| The members also work and store | Yes | Yes | No |
| Replicas | 17 | 26 | 26 |
| The machine was destroyed at second | 53 | 48 | 48 |
| W covered history | 77.2 s | 90.1 s | 81.5 s |
| All funds right | 78.2 s | 91.5 s | 82.6 s |
| Every file had its copies | 108.1 s | 90.3 s | 82.0 s |
| CPU-seconds, without the lost node's | 11,900 | 14,900 | 14,000 |
| Commits fenced | Not noted | 112 | 120 |
| The withheld event was listed, from its range's lease | 4.3 s | 6.4 s | 6.5 s |
| Reading W during backfill: median, p99 | 71, 552 ms | 148, 889 ms | 11, 48 ms |
| Holdings during backfill: median, p99 | 140, 1,056 ms | 259, 1,621 ms | 71, 1,801 ms |
| Holdings that failed, apart from those sent to the dead leader | 0 | 12 of 2,349 | 255 of 2,210 |
| Analysts' answers that the oracle could judge, all right | 1,848 | 1,690 | 1,865 |

After B, W's hash and event count past the fork agreed with Corvid's.

**Members that only vote and answer are worth their cores.** A commit took 74 ms and not 212, and B was quicker than A per core
too, though the two also differ by a commit. On a member that stores, Raft's messages queue in the tunnel behind the copies. We did not make it the default, since `init`
would then have to guess at what size five machines are a fair price. The deployment page recommends it.

**The failed questions are the price of wider placement.** They came while ten nodes were stopped, and B's log names a file that
could not be read. A node now shares files with most others, so some file has all three copies among any ten. Questions that
need it wait or get `not_ready` until the nodes are back.

**The rehearsal waited 30 s for repair alone.** Balancing ran beside it, and the grace period was 30 s. See [placement](placement.md).

## Afterwards

| | Rehearsal | B |
|---|---|---|
| Holdings at 300 a second, p99: first questions, warm | 72, 31 ms | 67, 59 ms |
| The same beside scans | 50 ms | 47, 71 ms |
| The same after a restart, with cold caches | 34, 44 ms | **564, 341 ms** |
| The largest fund, median | 54 ms | 68 to 76 ms |
| All funds reconciled | 1.4, 1.6 s | 2.1, 2.0 s |
| A new fund; one of 40,000 wallets | 5.1 s; 13.3 s | 3.9 s; 11.3 s |
| Count and sum of all transfers; their sums by token | 3.1 s; 11.5 s | 4.5 s; 4.9 s |
| Holdings answered after every node was killed | 5.8 s | 4.6 s |
| Peak memory of a node: median, most | 1.5, 2.7 GiB | 1.9, 2.6 GiB |

The restarts are timed from when the nodes were due to start, and most were late. They followed `kill -9` and a flush, not a loss of
power. The rehearsal's cold questions began 40 s after the restart. B's began at once, and under a minute after the index had begun to be
written anew for an ABI. We did not find out which of the two made them slow.

That ABI took over all 11B events about 22 s after `abi add`. A holdings question asked then had no answer within 20 s, and the
next was answered at once.
