# Reads that do not wait for an election

**When the leader is asked was changed by [the fixed cost of a question](fixed-cost-of-a-question.md).**

Every answer starts from a read that the leader confirms, so a paused leader held all of them for an election: 1.2 s in the
benchmark. No answer may depend on a clock, which rules out leases.

| Option | Verdict |
|---|---|
| Shorter election timeouts | Busy machines already cause false elections |
| Ask most voters for their commit index | Wrong. The leader may have acknowledged an entry that no follower knows to be committed |
| Ask most voters where their logs end, and take a state that covers them all | Chosen |
| Always ask the voters, and never the leader | Five calls for each read in place of one, and under constant writes some log is always ahead |
| Apply an entry that most voters have, without a leader | It would cover the remaining case, but is a second way to commit, beside Raft's |

A committed entry is in some log of every majority, so the rule needs no terms and no leader. The answers need not be from one
moment, only from after the read began. A change of members is an entry like any other, so the members to count are those as of the state
that is taken. A reader also refuses a state that is behind a commit which it has heard of.

An older disk breaks "in some log of every majority", so a member answers only once it has reached its floor. An emptied member has
a new ID, and is not counted.

The voters are asked after 25 ms, or at once while an earlier call to the leader is still open. The call that loses is left to
finish: dropping it closes its connection, and [400 mirrors](consensus.md#400-mirrors) had shown what those handshakes cost.

With five members and a mirror in one process, on a machine at a load near 100, five pauses each:

| The first read after the leader is paused | Median | Worst |
|---|---|---|
| Before | 1.2 s | 1.3 s |
| After | 26.8 ms | 27.2 ms |

The ledger was idle. A leader that falls silent with an entry under way still costs an election, and during backfill there nearly
always is one.

## The model

One read may begin at any moment. From then on every member answers after every step, and the reader keeps each one's worst answer.
That covers all timings of the answers without a step for each. Changes of membership are not modelled.

| Members | Elections | Restarts | Bad disks | Further entries | States |
|---|---|---|---|---|---|
| 3 | 2 | 1 | 1 | 1 | 190,557 |
| 5 | 1 | 1 | 1 | 0 | 18,941 |
| 3 | 1 | 3 | 1 | 0 | 262,367 |
| 5 | 2 | 1 | 1 | 0 | 2,001,503 |
| 4 | 1 | 2 | 2, with answers in time | 0 | 493,988 |

The last three run only with `--ignored`. No read was stale. Letting a member answer before it has caught up gives a stale one in 8 steps, and answering with the commit index in 5.
