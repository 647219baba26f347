# A leader that loses its large packets stays

**Found by** an independent test of the core under faults, run by a model on 0.7.0.

**How it showed.** The leader's packets of over 1,400 bytes were lost. All five nodes gave 503 until it was killed.

**Cause.** Heartbeats are short, so nobody suspects it. It knows that it commits nothing, but hands over only if it is unanswered or unheard.

**Fix.** The leader notes how each sending of entries ends. If a quorum answers its heartbeats while its entries keep failing to reach one, it resigns: see [the design](../members-go-by-progress.md).
It cannot hand over, since no successor has its last entries. Its log is the longest and votes are short, so it would be elected again, and therefore abstains for 5 s.

We then tried the loss in the other direction alone. That leader committed all that it got, so it stayed, and an import of 100 rows got 503. It cannot see what never arrives, and a sender cannot tell
a lost request from a slow commit. So every 10 s the leader has the voters call it with a full packet, and hands over if too few arrive.
Our first check asked for a long reply instead. It missed a loss that hit only the calls to the leader's port.

**Cost.** Each voter sends the leader 1 kB a second more.

**Tests.** `a_leader_whose_short_messages_alone_arrive_gives_way` and `a_leader_that_gets_only_short_messages_hands_over`.
