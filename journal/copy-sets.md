# Copy sets

## The problem

[Rings](placement.md) gave 100 nodes some 2,400 sets of holders. With the brief's own fault, ten workers paused for 20 s, 22% of the questions
during a backfill got no answer. Ten nodes contain 120 triples of 161,700, so each set is hit in 0.074% of draws. **For 5%, 100 nodes
can have at most 69 sets.** That rules out even one ring, and leaves one or two sets for each node.

## The contenders

`experiments/placement` now has fixed sets. A writer takes the cheapest of its own and, in the rows that start with "or", of two others, which
are charged some seconds more since they take three uploads. "Ten pauses hit" is the share of 20,000 draws of ten workers that leave a segment
with no holder, at the end of backfill. "Segments then" is how many are out of reach, or lost if the disks are. "Refused" is over all draws, for a
question that reads 300 random segments. Repair is at 80 MB/s for a sender, which is the product's pace on two cores, and half of that on four.

100 stores, 95 of them workers, healthy:

| Placement | Time, s | Put p99, s | Emptiest, % | Fullest, % | Uploads | Sets | Ten pauses hit, % | Segments then | Refused, % | Repair, s |
|---|---|---|---|---|---|---|---|---|---|---|
| One ring | 203 | 5.8 | 34 | 98 | 2.00 | 98 | 6.8 | 247 | 6.4 | 78 |
| Any two | 227 | 13.0 | 49 | 85 | 2.00 | 20583 | 100.0 | 17 | 20.7 | 5 |
| N/4 rings, best of 4 (0.2.0) | 189 | 4.8 | 54 | 90 | 2.00 | 2354 | 82.8 | 20 | 18.5 | 11 |
| N/8 rings, best of 4 | 189 | 4.8 | 55 | 93 | 2.00 | 1137 | 57.1 | 28 | 17.3 | 16 |
| One set each, its own | 202 | 5.8 | 44 | 100 | 2.00 | 36 | 2.6 | 630 | 2.6 | 113 |
| or 2 others, for 0.3 s | 269 | 15.6 | 30 | 100 | 2.48 | 93 | 6.7 | 266 | 3.4 | 108 |
| or 2 others, for 1 s | 222 | 6.8 | 54 | 100 | 2.17 | 39 | 2.9 | 591 | 2.7 | 110 |
| or 2 others, for 4 s | 203 | 5.8 | 48 | 100 | 2.01 | 36 | 2.7 | 628 | 2.6 | 113 |
| Two sets each, its own | 195 | 5.1 | 55 | 100 | 2.00 | 72 | 5.4 | 315 | 5.2 | 64 |
| or 2 others, for 4 s | 195 | 5.1 | 55 | 100 | 2.00 | 72 | 5.4 | 315 | 5.2 | 64 |
| Three sets each | 190 | 4.8 | 55 | 98 | 2.00 | 108 | 7.5 | 210 | 6.8 | 49 |

The same with three disks at 10 MB/s, and a tenth of the workers paused for 20 s:

| Placement | Time, s | Put p99, s | Emptiest, % | Fullest, % | Uploads | Sets | Ten pauses hit, % | Segments then | Refused, % | Repair, s |
|---|---|---|---|---|---|---|---|---|---|---|
| One ring | 222 | 12.7 | 19 | 100 | 2.00 | 140 | 9.4 | 180 | 6.7 | 73 |
| Any two | 239 | 13.2 | 21 | 86 | 2.00 | 20466 | 100.0 | 17 | 20.6 | 5 |
| N/4 rings, best of 4 (0.2.0) | 194 | 5.1 | 34 | 92 | 2.00 | 2649 | 85.5 | 19 | 18.4 | 11 |
| N/8 rings, best of 4 | 194 | 5.1 | 33 | 96 | 2.00 | 1398 | 63.4 | 25 | 17.2 | 16 |
| One set each, its own | 221 | 13.7 | 29 | 100 | 2.01 | 73 | 5.1 | 335 | 3.1 | 101 |
| or 2 others, for 0.3 s | 331 | 17.4 | 5 | 100 | 2.51 | 150 | 10.0 | 165 | 3.7 | 90 |
| or 2 others, for 1 s | 249 | 13.6 | 8 | 100 | 2.24 | 100 | 6.9 | 243 | 3.2 | 93 |
| or 2 others, for 4 s | 224 | 12.7 | 14 | 100 | 2.06 | 68 | 5.1 | 336 | 3.1 | 97 |
| Two sets each, its own | 208 | 7.0 | 34 | 100 | 2.00 | 118 | 8.2 | 204 | 5.2 | 64 |
| or 2 others, for 4 s | 207 | 6.8 | 33 | 100 | 2.01 | 119 | 8.2 | 197 | 5.1 | 63 |
| Three sets each | 200 | 5.6 | 33 | 100 | 2.00 | 163 | 11.3 | 145 | 7.1 | 48 |

120 stores, 100 of them workers, with the same trouble:

| Placement | Time, s | Put p99, s | Emptiest, % | Fullest, % | Uploads | Sets | Ten pauses hit, % | Segments then | Refused, % | Repair, s |
|---|---|---|---|---|---|---|---|---|---|---|
| One ring | 195 | 11.1 | 15 | 97 | 2.00 | 134 | 6.2 | 170 | 4.6 | 66 |
| Any two | 210 | 12.3 | 20 | 75 | 2.00 | 21088 | 100.0 | 11 | 13.8 | 4 |
| N/4 rings, best of 4 (0.2.0) | 167 | 4.6 | 31 | 77 | 2.00 | 3216 | 78.7 | 11 | 10.7 | 9 |
| N/8 rings, best of 4 | 168 | 4.6 | 31 | 80 | 2.00 | 1727 | 56.4 | 15 | 10.2 | 12 |
| One set each, its own | 188 | 11.5 | 18 | 90 | 2.01 | 71 | 3.1 | 290 | 1.9 | 89 |
| or 2 others, for 0.3 s | 258 | 14.7 | 4 | 93 | 2.52 | 122 | 5.2 | 158 | 2.0 | 78 |
| or 2 others, for 1 s | 210 | 10.2 | 7 | 92 | 2.25 | 89 | 4.0 | 201 | 1.8 | 80 |
| or 2 others, for 4 s | 191 | 9.6 | 10 | 89 | 2.06 | 73 | 3.2 | 284 | 1.9 | 85 |
| Two sets each, its own | 178 | 6.0 | 25 | 88 | 2.00 | 122 | 5.3 | 168 | 3.3 | 53 |
| or 2 others, for 4 s | 176 | 5.8 | 19 | 89 | 2.01 | 123 | 5.3 | 167 | 3.3 | 52 |
| Three sets each | 170 | 5.1 | 29 | 87 | 2.00 | 170 | 7.1 | 119 | 4.2 | 41 |

## What we learned

- **The expected loss is the same everywhere**, about 16 segments. Placement only chooses between often a few and seldom many. Questions
  read many segments, so they prefer seldom: refusals fall from 18% to 3%.
- **Two sets for each node do not fit.** They are 66 sets before any remainder or stall, and 72 with the remainder.
- **Our first guess for leaving one's own set, 1 s, was wrong.** A third upload crowds the links, which lengthens the waits, which sends
  more writers elsewhere. At 0.3 s backfill took a third longer than with no choice at all. Leaving out the disks' fill, asking four other sets, and
  dividing the wait by the free space did not help. At 4 s the choice costs nothing, and it is what a writer needs when its set is paused or full.
- **Stalls double the sets** for a while. All writers to a set use the same stand-in, and the strays are moved home once backfill is over. With
  100 nodes and trouble that leaves 5.1% until then, just over the limit. Sending a stalled write to a whole other set would avoid it, and was not built.

We kept one set for each node, or two others for 4 s.

## The price

In the model backfill is 7% slower when healthy and 15% with slow disks, since a writer is tied to its partners. The model's links are its
bottleneck, so machines that are short of CPU should lose less. [Below](#what-the-sets-cost-between-machines) it is measured. Disks fill less evenly, and some fill up.

Repair takes ten times as long, since only two nodes have the bytes. The risk from failures that follow one another still falls. It goes with the
sets times the square of the time at risk: 2,400 × 33² before, and 37 × 135² now, about a quarter.

## What the sets cost between machines

In [a race without a source](erasure-coding.md#built-and-raced-between-machines), fixed sets were 28% slower than any two partners. We first blamed BBR, since 3 to 7% of the bytes were sent twice, but CUBIC
changed nothing. Nor did allowing two uploads to a partner at once, and one was worse. The rates of single machines showed two limits in the tunnels: 160 to 430 MB/s for a pair,
and about 350 MB/s for a slow machine. The model had only the second.

So we built two ways to use more pairs (f697608). A store got a second set while the cluster had at most 37, and a writer's uploads under way counted against their set, so that
it overflowed into others. Then we ran the product: nine workers of 4 cores, four replicas of the chain, 300M events and a million contracts. "Steady" is from a tenth to nine tenths.

| Placement | Send buffer | W, seconds | Steady, million events a second |
|---|---|---|---|
| One set | The kernel's | 37, 33, 32 | 10.1, 10.9, 10.8 |
| | 800 KB, or once 300 | 31, 32, 32, 31, 32 | 11.6, 11.4, 11.5, 10.8, 10.6 |
| | The kernel's, with a receive buffer of 1 MiB | 35, 33 | 10.5, 10.3 |
| Overflow past four uploads | The kernel's; 800 KB | 35; 33 | 10.4; 10.4 |
| Two sets | 800 KB | 32, 30 | 11.0, 12.1 |
| Any two partners | 800 KB | 30 | 12.3 |

Times are to the second, so differences under 5% mean little. **In the product the sets cost about 10%**, as the model had said. With any partners a range still spent 2.1 s storing and 1.1 s
fetching and sealing, and the cores were a fifth idle: each machine's own limit comes next. Overflow pays for its freedom with a third upload. Second sets gain too little to see, and
100 stores have no room for them. Both were removed.

Two things stayed. A writer had waited 200 ms for its partners' loads and then took them for unfit, so a partner that was merely busy caused a third upload. It now waits as long as a write
would. The test that had allowed 4 of 12 files to go astray allows none. And a choice stands for eight writes, so that a node does not meet every other during a backfill.

Repair now runs on the bulk threads, below questions, and so may send twice as much. The links allow little of that: an idle cluster of nine stores made up a lost one's 6.8 GB in 45 s,
of which 25 were the wait. That is about 350 MB/s, where the old limit was 320. A backfill's 290 to 560 connections on each worker had fallen to between 23 and 88 by two minutes later.

## Keeping the sets few

Sets made by hashing the present members would shift with every join, and backfill starts while nodes are still joining. So the ledger gives each store
a slot in its zone, and the sets are a pure function of the slots. A group that lacks a store borrows one in four ways, and the same rule gives a dead
node's files their four new homes. Balancing moves all copies of a file at once, from one set to another: moving one copy would add a set for each pair of heavy and light store.

A lone new store among 150 stopped at 17 files of its 30. It can take a file only with two lenders, and they can make room only by making their own partners
light, so moves that reduce the squared differences end there. We first blamed the rounding of small debts, and changed it to no effect. The cure was eight distinct lenders in
place of four, and a rule that a store far below its share is filled as long as everyone else stays within bounds.

## No census

Every store asked every other for its capacity, eight a second, and so kept a connection to each for ever. Capacity is held plus free bytes, which hardly changes,
so it is now an entry in the ledger. The planner looks at its own files again only when a node that shares them changes, and the scrubber walks its own
copies and not the catalogue.
