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
