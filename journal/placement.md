# Placement

*Reversed: [copy-sets](copy-sets.md) replaced these rings.*

The model has changed a little since the tables below.

## The problem

A writer's two other copies went to its next two neighbours on one ring. The [full-size runs](many-machines.md) showed the price:
disks near fast writers filled while stores that were no workers stayed empty, and four nodes rebuilt a lost one, 97% of its 19 GiB
in 128 s. A slow node held up the same two writers throughout.

The opposite, any two stores, repairs fastest. But 22,000 segments then have 20,000 different sets of holders, and one in eight ways to lose
three of 100 nodes loses a file. One ring has 100 sets. Several rings lie between: each adds a set for each writer.

## The model

`experiments/placement` stores the full chain on two-core nodes whose speeds differ twofold, with 23.6 GB of room each. Five are no
workers. Transfers share a node's link and take their CPU before backfill does. In "trouble", three disks take 10 MB/s and a tenth of the
nodes pause for 20 s. There are no zones, and neither the source nor the ledger holds anything up. Figures are means of three seeds.

A writer draws some rings, and takes the one whose two stores cost least. "Queue" is the bytes that a store has yet to receive. "Wait" is
that, with the new segment, over the pace that the store has measured. "Fill" is the used share of its disk. Repair is the time of the
busiest node, at 80 MB/s for a sender; the released 50 MB/s would make one ring's 127 s, which is what we had measured.

100 nodes, with trouble. Rows that name no number of rings have N/4, and rows that name no cost use wait + ln fill:

| Placement | Time, s | Put p99, s | Emptiest, % | Fullest, % | Partners | Three losses hit, % | Repair, s |
|---|---|---|---|---|---|---|---|
| One ring | 217 | 11.2 | 22 | 99 | 2 | 0.08 | 79.6 |
| Any two | 239 | 13.2 | 21 | 87 | 95 | 12.66 | 5.1 |
| N/4 rings, any | 241 | 13.9 | 20 | 89 | 40 | 2.42 | 11.7 |
| Best of 4 by fill | 339 | 30.4 | 2 | 80 | 39 | 4.01 | 12.6 |
| by queue | 211 | 11.6 | 25 | 90 | 40 | 1.86 | 11.8 |
| by wait | 188 | 4.7 | 31 | 100 | 40 | 1.65 | 12.9 |
| by queue + ln fill | 219 | 12.3 | 22 | 85 | 40 | 2.02 | 11.2 |
| by wait + 10 ln fill | 257 | 15.4 | 13 | 82 | 40 | 2.87 | 11.2 |
| by wait + ln fill | 195 | 5.2 | 33 | 93 | 40 | 1.64 | 12.0 |
| by wait / free | 208 | 7.1 | 30 | 84 | 41 | 1.69 | 11.4 |
| Best of 2 | 205 | 7.0 | 30 | 92 | 40 | 1.69 | 11.6 |
| Best of 8 | 192 | 5.0 | 32 | 93 | 41 | 1.64 | 12.2 |
| N/8 rings, best of 4 | 194 | 5.2 | 33 | 96 | 23 | 0.86 | 16.6 |
| N/2 rings, best of 4 | 195 | 5.2 | 33 | 92 | 62 | 3.00 | 9.2 |
| Best two of any 8 | 191 | 4.9 | 33 | 91 | 96 | 12.65 | 4.9 |

100 nodes, healthy:

| Placement | Time, s | Put p99, s | Emptiest, % | Fullest, % | Partners | Three losses hit, % | Repair, s |
|---|---|---|---|---|---|---|---|
| One ring | 203 | 5.8 | 34 | 98 | 2 | 0.06 | 78.9 |
| by wait + ln fill | 189 | 4.8 | 54 | 90 | 39 | 1.46 | 11.5 |
| Best two of any 8 | 186 | 4.7 | 53 | 89 | 98 | 12.67 | 4.9 |

200 nodes, with trouble:

| Placement | Time, s | Put p99, s | Emptiest, % | Fullest, % | Partners | Three losses hit, % | Repair, s |
|---|---|---|---|---|---|---|---|
| One ring | 110 | 11.0 | 12 | 51 | 2 | 0.02 | 38.7 |
| by wait + ln fill | 99 | 5.5 | 17 | 48 | 72 | 0.69 | 3.8 |
| Best two of any 8 | 98 | 5.2 | 16 | 49 | 132 | 1.66 | 2.0 |

## What we learned

- **Spreading blindly is slower than one ring.** Every writer then meets every slow store. Wider placement pays only with a choice.
- **Our first cost was wrong.** We weighed fill ten times as much as now, to keep the disks even. A slow store is the emptiest, so it got
  the most, and the run was 18% slower than on one ring. Even disks and a quick backfill pull against each other. We let fast stores hold
  more, and leave the rest to balancing, which starts 30 s after backfill.
- **The queue alone is not enough.** A very slow store has an empty queue whenever it has been left alone. It must remember its pace.
- **Free choice buys little speed**: 2% over rings, for eight times the chance that three losses hit a file.

We kept N/4 rings, the best of four, by wait + ln fill.

## The price

Three nodes lost at once hit a file twenty times as often as before, though they then hit a twentieth as much. If a tenth of 100 nodes
stop together, some file probably has no holder left, where on one ring the chance is 7%. For failures that come one after another, the chance goes with the
number of sets times the square of the time at risk, and that fell only from 160 s to about 42, because 30 s are the grace period. So by that measure too the
risk is higher, by about 1.4.

We accept it because a lost segment is fetched from the chain again, and zones keep one rack or site from holding a whole set. The
query log cannot be made again. Its pieces under 1 MiB, like all small writes and the tip's, stay on the first ring.

Repair and balance would add a set for every segment that they move, and drift towards free choice. So a node sends all files that have
the same holders to the same store.

## Asking, not gossip

Loads could have travelled with the heartbeats. But a queue lasts under a second, the leader would have to tell every node about
every other, and all writers would rush to the same idle store. Eight small calls before a 26 MB write cost under a hundredth of its CPU,
are fresh, and find a paused store before any byte is sent. Capacities change slowly, so each store asks the others in turn, eight a second.

The first version ordered each ring by hash alone, so that a new node would disturb only its neighbours. With zones, a writer then skips ahead to
other zones, some stores follow many writers, and the planner's tests started rebalancing at once. Rings interleave the zones, as the one
ring did. In a cluster with zones, a new node therefore shifts many partners, and later files add sets.

## On real processes

24 nodes on one busy machine stored 25M events. Three were members and no workers, and three workers were stopped for 0.45 s of every 0.5 s.
One run each, with only 60 segments, so it shows where copies go and not a speed:

| | MB on the three members | On the three stopped nodes | On the others | W covered history |
|---|---|---|---|---|
| One ring | 136, 58, 0 | 103, 104, 97 | 44 to 206 | 8.6 s |
| Kept | 134, 137, 111 | 30, 38, 62 | 112 to 196 | 8.1 s |

On six nodes we killed one that held 577 MB, under 100 holdings questions a second. Its copies were back 36 s later, 4 s after the grace
period, in six commits. The p99 of the questions was 3.9 ms before the repair and 5.2 ms during it. One sender had nearly half of the
work, and in the model too the busiest node takes three times the mean. Sharing that out would need the holders to agree on more than a lot.

## What the full chain showed

On 86 rented nodes in three zones, with disks 85 to 95% full, a destroyed node's copies were back 23 s after the grace period, twice the
model's time. Rounds of 256 MB took up to 15 s, so the senders' pace was not the limit. The logs pointed to two mistakes of ours:

- **Balancing ran beside the repair**, and made a third of the copies. Its rest after backfill was cancelled by any change in a node's standing.
  It now waits until 30 s after backfill, after the node's own repairs, and after any node's grace period.
- **Targets were drawn by free space.** On nearly full disks that favours the few emptiest many times over, and balancing chose the same
  ones. A store with a tenth of its space free now counts as much as any.

We also cut the grace period to 22 s, which still outlasts a 20 s pause, let the pace grow with the cores, and doubled the uploads under way. A shorter
grace for a large cluster was rejected: every restart of one node would set most of the others copying. The six-node run above then took 25 s from the
kill, not 36, and the questions' p99 was 6.3 ms before the repair and 5.9 ms during it.

Three nodes warned of absent copies meanwhile. A round let go of its view once it had planned, so a file could be replaced and collected before
the round read it or asked about it. That fits the times, and two holders warning of one file 4 ms apart, but we did not reproduce it. No listed copy was lost.
A round now holds its view.
