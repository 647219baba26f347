# Following the tip

## One step, with no memory

The obvious follower keeps its head, applies each new block, and walks back on a mismatch. It needs separate paths for a
fork, a branch that returns, a hole, a checkpoint that contradicts a stored block, and a takeover. I wrote one step
instead: read each endpoint's hashes from the frontier up, choose a branch, and commit whatever makes the ledger equal
it. A new owner starts exactly as the old one would have gone on.

Head notices only wake the step. The headers say what the branch is, which costs one more round trip a block and makes
lost, repeated, reordered and phantom notices harmless with no code for any of them. That round trip does not delay W: a
checkpoint comes 30 blocks after the block that it signs, and the watchers report it without the owner.

## Endpoints that disagree

Two replicas on different branches hear of each block at slightly different moments, so "longest wins" changes sides
again and again. Rollbacks during one 30-block fork on one of two endpoints, three runs each
(`endpoints_on_different_branches_do_not_make_the_tip_flap`):

| Lead needed to leave the stored branch | Rollbacks |
|---|---|
| 1 block | 12, 12, 15 |
| 4 blocks | 1, 1, 0 |

The cost is that provisional answers may stay on a doomed branch for as long as one endpoint keeps it alive. Certified
answers cannot: a branch that a checkpoint contradicts is never chosen.

## What I missed

Upkeep restores only settled segments. The simulation destroyed a file of an unsettled one, and it stayed lost until its
checkpoint came, which on a chain that has stopped is never. The owner now treats such a segment as an orphan.

A node that was stopped for 5 s woke to find its time-outs expired, and told the status that the source was silent. I saw
that only on the real cluster, since the simulation has no HTTP. A time-out that fires late now starts again.

On a three-node cluster with 200 ms blocks, another node owned the tip 1.8 s after its owner was stopped.

## A faster chain

One run had shown a lag of 18 s, with stored blocks dropped and fetched again. We could make that happen only far beyond the brief: 30,000 events every 100 ms, with five nodes and two
sources on four cores of an overloaded machine. The lag reached 110 s. An owner that is two checkpoints behind loses its blocks to backfill, and each new owner began with the same
backlog while the last one finished its step. The sources were starved too. With 2 s blocks, two checkpoints are over four minutes.

Two long scenarios run the tip at ten times Corvid's rate, on five nodes, while its owner fails. These runs shared 24 cores with builds, at a load of 50 to 100.

| Blocks | Faults | Worst lag | Checkpoints | Answers, all right |
|---|---|---|---|---|
| 20,000 to 60,000 events every 2 s (`large-blocks`) | A pause and a kill, of 11 s | 0.08 s | 2 | 13,793 |
| 2,000 to 6,000 every 200 ms (`quick-blocks`) | Two pauses, a kill and a cut, of 20 s | 0.05 s | 9 | 5,993 |
| 30,000 every 300 ms, to reproduce the 18 s | Two pauses of 20 s | 0.88 s, and once 2.5 s with no fault | 4 | 4,167 |

The first is too easy: a checkpoint comes 30 blocks after its block, so a new owner has a minute to catch up. The second leaves it 6 s, and the third, at 50 times the rate, 9 s.

Reading the step showed a real waste. It asked for eight blocks at a time, and dropped those in flight when 36 MB had come. With blocks of 6 MB that is more than it kept. A step now keeps its
requests across commits, and fetches the next commit's blocks while one is sealed and stored. A test counts the requests. We did not time it.
