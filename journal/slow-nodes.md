# Going around a node that is slow, or is starting

## The problem

The target is a p99 of 0.5 s in the worst second, and better 0.2 s, with any node killed, paused or slow. Nothing measured it, so `harness mixed` got `--faults`.
Its first run showed four things:

- A node that ran 10 ms in every 100 raised the others' p99 from 40 to 260 ms for as long as that lasted. Its stalls were shorter than the wait for a hedge, so nobody ever went around it.
- A leader that ran so kept its place. Each probe left 100 ms after the last answer, and so found the leader just as it woke. A container's CPU quota has that very period.
  [The test](replacing-a-leader.md) of a slow leader had not shown it. The pause is now random.
- With two voters of five silent, each round of reads waited 100 ms for them to vouch before it looked at the record.
- The worst second of all was not the kill, but the killed node's return.

## Options for a slow node

| Option | Verdict |
|---|---|
| Hedge sooner | Not built. Pulses are 40 ms apart, so every busy node would be hedged, and each question would still pay the wait. |
| Rank holders by their calls' latency | Not built. It cannot tell a slow node from costly calls, and moving work off a busy holder makes another read the same pages cold. |
| The leader lists slow nodes in the ledger | Not built. It needs a commit just when the leader may be the slow one, and misses one slow link. |
| Every node probes every other | Not built. An idle node's packets would grow with the cluster. |
| A missed pulse starts probes of that node, on the ledger's threads | [Built](../docs/internals/consensus.md#slow-nodes) |

## The return

We guessed at cold caches, and meant to give a returning node its share bit by bit. But a trace showed every slow question ending at one moment, 0.75 s after the start, while the node was
nearly idle. It is listed as up once it has registered, and gets the ledger's state only after that. Meanwhile it took calls, waited for its view, and sent pulses, so
nobody hedged. It now refuses such a call at once.

## Figures

The worst second's p99 on the nodes that were spared, in ms. Six nodes in three zones shared four cores of a very busy machine, with 4M events. Each cell is one run.
**The first column had another load, so it does not measure the gain.** It had 400 questions a second, near the capacity, and the others 200, since the machine had got busier.

| Fault | Before | With probes | And the refusal at a start |
|---|---|---|---|
| A node is slow; the leader; its zone | 405; 232; 293 | 187; 184; 132 | 220; 99; 221 |
| Paused | 180; 412; 301 | 180; 204; 310 | 265; 132; 568 |
| Killed, and back 6 s later | 1,122; overloaded; 1,894 | 687; 664; 795 | 215; 249; 324 |

In the last run the tip's owner gave 89, 184 and 144. The 568 came as the zone woke, and was not traced.

## A slow owner of the tip

It did no harm. At 25,000 events a second, with the owner running a tenth of the time, W's lag stayed under 0.04 s: a block is stored long before its checkpoint comes. So slowness alone moves no
tip. An owner loses it once W has waited 2 s for blocks that it is still storing.

## The tail just after a backfill

0.4.0's holdings had a p99 of 180 to 284 ms in the 15 s after a backfill of 30M events. We suspected the query log's sync, behind the stores' writes. One run of each kind says otherwise:

| The load begins | 0.4.0: p99; its first second | Now | A sync beside it, in that second |
|---|---|---|---|
| When W covers history | 129; 227 ms | 214; 358 ms | 31 and 42 ms |
| When `index_backlog` is 0 | 19; 44 ms | 18; 24 ms | |

The tail lies in the first two seconds, while rollups are still owed, and syncs are a small part of it. The first row had a slower client, so the rows compare only roughly. Nothing was changed for it.
