# A matrix of sick nodes

**Problem.** The scenarios killed, paused and cut off nodes, and demanded at most answers, W and one change meanwhile. So 0.7.0 passed them all, although one node that stayed up and got nothing done could stop the close of periods, new ABIs or the ledger.

**Choice.** `scenarios/sick` has one file for each of five faults, and aims it at the first worker, the leader, a follower, the tip's owner, a worker without a vote, a store and a query node. A sixth restarts another voter meanwhile.
Each fault lasts until the other nodes have done a job of every kind. That is a new level, `serves = "jobs"`, since scenarios with the checker cannot take imports that it has not made.

## Hanging a disk

| Way | For | Against |
|---|---|---|
| Freeze the file system under a loop device | It is the kernel's own hang | It needs root. A harness that dies leaves processes that cannot be killed, on a machine that other tests share |
| Preload a library that holds the C library's calls (chosen) | No root, and a kill ends it | It misses raw system calls |

The store's read that never waits is such a raw call, and it was what blocked 0.7.0's async threads. So the matrix cannot show [that bug](bugs/hung-disk-stops-its-node.md), nor [the hung planner](bugs/hung-first-worker-plans-nothing.md) that followed from it.
I guessed that a hung first worker would be enough. The old code passed with writes held, with the first worker made a voter, and with reads held too.

## What it shows

| Scenario | Before the fixes (ee16c0ed) | After |
|---|---|---|
| `restarts` | Fails: with one disk hung and another voter restarted, no leader comes | Passes |
| `no-archive` | 68 to 141 s for a voter that holds a decoding. Each such fault that was run to its end passed | 9 to 21 s, and up to 42 s on starved cores |
| `hung-disk`, `full-disk`, `slow`, `narrow-link` | Pass | Pass |

A fault takes about 13 s when nothing is wrong, which is the time between two checkpoints. Each wait has the harness's usual 240 s, so that a starved machine fails nothing. The price is that the matrix catches a stall, and misses a delay of two minutes.

Two sick nodes of five, a node that is sick now and then, and a restart of all other nodes beside a sick one passed too. They are not in CI.
An owner of the tip that receives 256 kbit/s held W for up to 20 s, where the limit is 10 s. `harness run --timed scenarios/sick/narrow-link.toml` shows that in some runs.

## Cost

The first version had 150,000 events, a block each 60 ms, forks, and the usual imports every few seconds. With five scenarios of a debug build on six cores, none had finished its first fault after 90 s.
With 20,000 events, a block each 200 ms and no other imports, each takes two to three minutes and 90 to 150 CPU-seconds. CI does not repeat them with slow syncs.
