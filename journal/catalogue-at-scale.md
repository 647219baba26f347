# A catalogue that is ten times as large

All growth comes through the tip, and with blocks of the real size 73 checkpoints left 73 segments. At 110 billion events that
is 409,000 segments of four files, in every node's memory. Status, the list of gaps and every worker's plan walked all of them, and
mirrors saved nothing.

Timings here are from `cargo bench -p consensus`: all nodes in one process, on 32 cores at a load of 85 to 145, one run each.
They are noisy, and loopback has no limit, so they hide what the network would cost. Nothing was run on separate machines.

## Before

| Segments | Mirrors | Snapshot | One state | 99 new mirrors | Total restart | A mirror's request, p50 |
|---|---|---|---|---|---|---|
| 20,000 | 100 | 13 MB | 46 MiB | 7.1 s | 2.9 s | 21 ms |
| 70,000 | 100 | 43 MB | 172 MiB | 22.3 s | 8.4 s | 24 ms |

A run with 409,000 segments was stopped before its restart. Its commits were as quick in the ninth tenth as in the first. In
proportion its state is 1,000 MiB, so memory alone ruled that shape out.

## Fewer segments

| Option | Segments at 110 billion | Verdict |
|---|---|---|
| One for each checkpoint | 409,000 | As it was |
| Merge eight checkpoints, 2.5 million events at most | 70,000 | Chosen. Each of the tip's events is written once more |
| Merge sixteen | 46,000 | Twice the memory for a merge, an audit or a repair, for a third fewer entries |
| Settled history in manifests outside Raft | A few hundred entries | Not built. Repair and placement would have to work on groups of files |

Those counts are calculated. The planner's test grows 480 checkpoints at three densities and checks them in small.

Backfill's segments were to be left alone, and I first meant to tell them by their length. That fails: in the densest part of
history a range is one or two checkpoints, just like the tip's. So the ledger notes where the history ended that backfill was first
given, and the larger limit holds only above that. My first version applied the larger limit on bytes everywhere, and the test of
a window too large to hold caught it joining that window's pieces.

A merge used to hold all its raw blocks. It now decodes one part at a time into the sealer. On three real nodes, eight checkpoints of
4,000 events a block became one events file of 81 MB, and that node's peak memory rose from 304 to 637 MiB (a test build, one run).

That merge took 25 s, at niceness 15 on the overloaded machine, and a worker plans again only when its chores have ended. With a
checkpoint every 6 s, the tip's single blocks piled up meanwhile. The chain's 128 s leave room, but a fast tip on busy cores does not. Nor
does a tip that keeps falling behind: these merges wait until backfill has been idle for 30 s.

## No walks

Counters in the state were the plan. But whether a file is short of copies depends on which nodes are up, so each change of a node's
health would be a pass over all files, on every node, inside `apply`: 400 of them in a total restart. Instead the totals are a cache that
all clones of a state share, brought up to date by the difference between two persistent maps. It costs a pass only when someone asks
after a store has gone down or come back. No caller needed a new argument. The ledger's random test compares it with a full pass
after every step, also going back and forth between states.

A plan remembers below which block no node had a chore, and starts 65 segments before that or the first change. Remembering
each chore's place would skip more. But the scan is greedy, so two workers could then cut a run differently and each leave it to the
other. With 780 checkpoints a plan looks at fewer than 100 segments. It also runs on upkeep's threads now.

## Mirrors

**A saved state** has a revision, but so has a state of another cluster, or of a log that an operator has discarded. The cluster's ID
does not tell the last case, and the last request's ID could be at the same place in two logs, as requests are retried. So the state
carries a digest of all the IDs. Members would need that digest for every past revision, so the mirror does the check: it applies what it
missed to a private copy, and compares the result.

Reading the start of a member showed a trap. It could serve only the requests since its own snapshot, and all members take theirs at about
the same entry. A power loss soon after would have made every saved state useless at once. A member now also offers the entries
that it keeps behind the snapshot.

**Relays** had to receive, decode and encode a snapshot before passing it on, and a child gave up after 8 s. They now pass each piece
as it comes. If a relay's source fails it keeps its children, and starts them over with its next transfer. Sending them all back to the
members would have made the same queue again.

**The feed's spacing** of 1 ms for each mirror stays, since it bounds a member's work during backfill. A mirror with a caller waiting
asks for its batch at once. Putting the requests in the leader's reply would save that call, but then the leader's link carries every
request to every writer.

| 20,000 segments, 100 mirrors | Before | After |
|---|---|---|
| 99 new mirrors serving | 7.1 s | 3.9 s |
| A mirror's request, p50; a follower's | 21 ms; 6.4 ms | 15 ms; 8.4 ms |
| Total restart | 2.9 s | 3.5 s |

In a run with 20 mirrors, 19 went on from their files, and one took a snapshot. The restart
shows no gain. In one process it is 105 states being decoded on the same busy cores, wherever the bytes come from. What
the saved states spare is 43 MB for each mirror over the members' links, and that needs separate machines to show.

## Size

Names of nodes were allocated once for each copy, and are now shared: twelve allocations fewer for each segment. That gained less than I
expected: 44 MiB against 46 at 20,000 segments, so about 160 MiB at 70,000. Nothing else was shrunk. About 450 of a segment's 620 encoded bytes are hashes and a signature, so no encoding gains much. In memory, by the types' sizes,
the next gains are the map of decodings (over 500 bytes for one entry) and half-empty nodes in the map of files.

## On real processes

`harness ageing --segment-blocks 64` was tried only in small: 1,000 segments of thin blocks, 11 processes of a test build, four rounds of
4 s. The worst lag was 172 ms, the median node had 126 MiB and used 3 to 5% of a core under a tip of 25 blocks a second, and the query
nodes answered 2.5 s after every node was killed.

An hour of it on five nodes found nothing that grew by half. The worst lag was 116 ms, and the restart took 1.3 s.

## On 400 machines

Thin blocks, cut every 64, gave the 70,000 segments. They came by backfill and not through the tip, and the locator's runs were not of their real size.

| | 385 processes on 24 machines, before the copy sets and the last speed work | 400 machines, nearly all of one core |
|---|---|---|
| Holdings after a power loss; all nodes ready | 9.0 s; 13.7 s | 3.7 s; 4.7 s |
| A node's memory, with no questions | About 350 MiB | About 420 MiB, at most 550. Members had 670 to 840 |
| Its CPU | 4 to 6% | 2 to 20%, mostly about 9 |
| The status | 25 to 41 ms | 110 to 180 ms |
| Lag | 0.03 to 0.06 s | The same |

So the cheap cures were enough for the restart, and manifests were not built. The goal of 5% of a core is missed. The small segments make four times the real
rate of commits, and the sample was taken two minutes after the backfill, so the real figure may be lower. The slower status is not explained.
Just after the power loss, one of 40 wallets got `not_ready` after 5 s. With the 385 processes, 16 wide scans timed out at 10 s.

Not measured at this size: the lag with a node failing, and the same questions at a tenth of the catalogue.
