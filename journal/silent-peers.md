# Silent peers: a restart, a lost zone and lost sources

[The second large run](where-the-time-goes.md) answered nothing for 28 s after a restart, and had a p99 of 2 to 10 s without a zone. We had suspected the archive, the back-off of connections, and questions' calls in front of the ledger's.
Its logs show something else. **Most of the time went into waiting for silent machines one after another.** On one machine a dead process refuses connections at once, so none of this had shown.

## The restart

Four of six members and 64 of 96 nodes started. The rest were cut off. The ledger's state had 52 MB.

| Seconds after the start | What happened | Change |
|---|---|---|
| 0 to 4 | The members read their disks, and waited for connections to the two silent ones | Once a connection has timed out, later surveys do not wait for it again. They did for up to 20 s among slow members |
| 4 to 9 | One founded a generation, wrote its first state and read it back | None |
| 9 to 14 | It led, and sent that state. The followers decoded it inside Raft, and answered no heartbeat meanwhile. So the leader resigned, and began one transfer again | A snapshot is decoded before Raft sees it |
| All the while | Nodes with waiting questions kept asking the members, which had half of their two cores left | After two failed rounds they ask half as often |
| 14 to 19 | Each node asked the members in turn for what its saved state had missed. Only the founder has that, and as the leader it came last, after two time-outs of 2.5 s | It asks those that answer, and reads its file meanwhile |
| 19 to 28 | The nodes started cold, with no idle core. The client had run out of sockets, and its look-ups of names hung for up to 26 s | The client looks each name up once |

So "no leader for 25 s" was wrong: there was one after 9.5 s. Having each member work out the first state from its own log would save about 3 s more. It would be a second way into a generation, and was not built.

## The lost zone

| What the samples showed | Cause | Change |
|---|---|---|
| For 15 s the machine with the record had no idle core, and the median question took 0.1 to 0.7 s | Three of five voters were left until a standby took a vote. So each of 64 nodes looked at the record for every round of reads | A member looks for all mirrors that asked before its look began. The mirror compares the last entry with its own view, as it would have |
| A p99 of 2 to 8 s in the first seconds | By reading: a look-up whose only holder was silent waited 5 s, even once that was listed as down. It counted as a hedge meanwhile, and so lengthened the waits of all others | The wait ends when the holder is down, or answers no probes |
| | By reading: at most a third of the nodes could count as slow. A zone is a third, so one more late node cleared them all | Up to half can |
| The slowest 1% of wallets waited 1.5 s for one swollen store | It showed that it was working, and only silence was hedged | A look-up with another copy is also hedged after 240 ms of work |
| The bucket's machines had little idle time, and pages of movements took up to 10 s | A third of the events were only there, and scans and jobs read from it too | None |

## Sources

An event counts as withheld once every endpoint has been asked twice. With 14 endpoints that was 28 requests in a row, which explains 8.7 s if each took 0.3 s. After the first try, half of the endpoints are now asked at a time, which makes five rounds.
With three or fewer nothing changes. Hedging by time was not chosen, since an ordinary Ethereum block takes long and each request may be paid for.

An endpoint that was silent to the tip's poll stayed ready until a request for a block had timed out on it too. With 15 silent ones an owner was stuck for long enough to give the tip up, and the next began the same way. A silent poll now rests the endpoint.
On virtual time, with time-outs of 1 s, finding the one of 16 that answers takes 1 s, or 3 s without a poll, in place of 16 s.

## A cycle of mirrors

Early in that run 60 mirrors stood still for 8 s, which is how long one waits for a relay. By reading, a mirror that leaves a busy member can be sent to one that was sent to it. It now takes no referral until it has been brought something. This was not repeated.

## What was measured

In the third large run the withheld event was listed after 2.9 s. Without a zone no question went unanswered, but most seconds' p99 was 0.5 to 3 s, where the target is 0.5. The changes were not timed apart.

**The restart took longer than before.** The state had grown to 80 MB, and hosts took up to half of a member's two cores.

| Seconds after the start | Second run | Third run |
|---|---|---|
| A generation is founded | 7 | 9 |
| It has a leader | 9.5 | 14 |
| A majority has its first state | About 14 | 23 |
| The other nodes have the ledger | 19 to 21 | 23.5 |

The leader did not resign, and the last step fell from 5 s to about 1. But two followers had almost no idle time from second 9 to 22, and sent 1.7 MB a second while they had nothing to give. That is probably answers and handshakes for the
waiting nodes, so halving their questions was not enough. What stands in the way is that load, and the sending and decoding of the whole state. A node with no leader should keep one call open to each member, and be told when there is one.

**On one machine they gained nothing.** That was `harness mixed` with nine nodes in three zones on six cores, 4M events and 500 questions a second, beside other work on the same disk. The later build has others' changes too. No question failed.

| The worst second's p99, in ms, for each run | Before | After |
|---|---|---|
| A zone is paused | 196; 235; 228 | 2,548; 314; 255; 258 |
| A zone is killed | 113; 214; 138 | 184; 255; 169; 125 |

In the first run after, a read from the disk took 10 ms in place of under 1, and the p99 was over 1 s before any fault. This cluster is too small to show the causes above: each file has three copies, and a folder takes any number of looks.
The restart was not repeated on one machine, and neither were the 2.3 s at 100M events.

Nothing was changed for [overload or for a question's CPU](serving-under-load.md#what-stands-in-the-way), so both targets are still missed.
