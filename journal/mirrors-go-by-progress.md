# Mirrors judge a feed by what it brings

**The problem.** With [tickets](relay-tickets.md) no ring of mirrors waits, but an independent test on narrow links showed that the tree knew nothing of speed.
[A slow relay held up sound nodes](bugs/narrow-relay-stalls-others.md), [so did a member that was behind](bugs/mirrors-stay-with-a-lagging-member.md), and [a slow snapshot never ended](bugs/slow-snapshot-is-sent-for-ever.md).
Three limits had grown side by side: 0.7 s for a piece, 8 s for a relay with nothing to send, and three beginnings of a snapshot. The first was too strict for a slow link, and any trickle satisfied the others.

A mirror cannot tell a slow feeder from a slow link of its own. It should leave in the first case, and must stay in the second.

| Option | Against it |
|---|---|
| Offer a mirror as a relay only once it has the whole message. That needs no tickets | Each level of the tree then costs a transfer, a decoding and an encoding. By estimate that is 16 s for 96 nodes and 80 MB |
| A least rate for relays, after which a mirror takes no referral | One pause of a root sends its whole tree to the member: 96 snapshots of 80 MB are two minutes of its link |
| The same, with more time at each level, so that only the top of a tree leaves | The deepest mirrors wait longer than a question does |
| Resume a snapshot at an offset | Only the member that encoded it can, and it does not say when to leave. It would still help where connections are reset |
| **Leave once to find out, and then prefer a member whose queue is short** | |

None but the last was built.

**The choice.** One rule is in `mirror/patience.rs`: a large message must bring another 2 MiB, or its end, within the time that a silence may last. A mirror that has left a feed is wary until a message keeps pace again, and stays with a member for as long as anything comes.
Three changes make so short a limit safe:

- A member refers a mirror only when the root's message is leaving. The 8 s were there for the member's queue and its encoding, which the mirror now waits out at the member.
- A member serves a wary mirror itself only if its link is free within a second, and otherwise refers it again. So a tree whose root fails forms again, and the queue stays short.
- A relayed feed carries one message, and ends when that breaks off. Nothing begins twice, so beginnings need no count.

`RELAY_PATIENCE`, `RELAYED_BEGINNINGS` and the flag for referrals are gone. The tickets stay, since a ring would still cost 0.7 s.

**What else was slow.** Relays passed requests on only after they had applied them, so each level of a tree added that time. They now pass the pieces on as they come, as they did for snapshots.
A message had up to 1,024 requests of any size, and now has 1 MiB. Requests waited in one queue with snapshots, each of which books 1.3 s, and now have their own. A member whose link is free within 50 ms refers nobody for requests, so a small cluster hardly uses relays.

**Cost.** A mirror on a narrow link loses 0.7 s or more at the start of each burst of large messages. A member sends more of an import itself, and may use a whole gigabit while it sends both requests and snapshots.
Where no link carries 3 MB/s, every mirror leaves once, and most are then fed by members.

## What was run

All of it was on one machine that others shared, once each unless it says more.

| Case, on a debug build | Before, in the independent test | After |
|---|---|---|
| Eight imports beside a query node at 800 kbit/s | 66 and 96 questions refused by sound nodes | None, and no answer took a second |
| Six nodes that start just after one at 2 Mbit/s | No answer for 47 s or more | Answers from the second second |
| An import beside a follower at 2 Mbit/s | Three of eight nodes refused for 10 s | None refused |
| 3.6 MB at 2 Mbit/s, with an outage every 10 s | No end after 12.8 MB | 18 s and 4.1 MB |
| 1 MB at 256 kbit/s, twice | No end after 3.5 MB | 60 and 64 s. The snapshot came at the second try, after 35 s, and the feed broke four more times in catching up |

The follower at 2 Mbit/s had its 4.8 MB after about 25 s, in place of 45. Why was not traced.

**Refusals in a large import.** A million wallets among 22 processes had cost 14 of 1,109 questions. I first blamed the relays, which applied before they passed on.
But with that gone, 11 of 2,828 were still refused while a second cluster shared the four cores. With the cores to itself, five imports cost none, no feed broke, and the slowest answer took 1.4 to 1.6 s, always at the import's end.
There every node joins, checks and hashes the whole fund in one request, and all do so at the same moment. So by these timings the cause is cores that are shared, and not the feed. The work was not spread over the parts, since a fund's digest begins with its number of rows.
That may not be all. On a later release build nine imports on four cores cost no refusal, but the mirrors' slowest answer took 1.7 to 3.1 s, rising with each import, and the members' at most 0.5 s. That was not traced.

**[Crowds](../docs/internals/testing.md#crowds).**

| Run | Result |
|---|---|
| The crowd of CI, on 0.7.0 | It fails, in three runs of three: a node that started behind a narrow relay stays behind. The member that is behind costs refusals for about 330 revisions, which is within that scenario's limit. It is too idle for a ring |
| The same on this build | It passes on two cores in 56 s. A heavier draft passed with slow syncs, and did not end in 330 s on one core that a compiler shared |
| 64 nodes and 80 MB, debug, on 16 cores | No node stayed behind. **It failed**, for 12 refusals among 19,480 answers, of which the first five came at the end of one import of a million wallets. It also showed mirrors [crowding at one follower](bugs/mirrors-stay-with-a-lagging-member.md) |
| 408 nodes, release, on 16 cores | **It failed before its first fault.** The members had no cores of their own, and kept no leader for long |
| 108 nodes, release, on 8 cores, of which the crowd had 5 | It passed, with no refusal among 18,948 answers |

In the runs of 64 and 108 nodes the backfill was over before the faults began, so the sources are now paused until then. Neither large scenario has run on 32 cores.
