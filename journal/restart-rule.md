# The restart rule

*Reversed: [older-disks](older-disks.md) first raised the floor, and [the record](record.md) has since replaced the rule.*

Raft assumes that a disk never goes back. With openraft's defaults, an experiment before this work lost ten acknowledged
writes to one wiped follower. An empty disk can be recognised and given a new ID. An older one passes every checksum, so
every start has to be treated as suspect. The rule, stated in `docs/internals/consensus.md`, was derived by hand. It was then
implemented, and then modelled with stateright in `crates/consensus/tests/model`.

## Changes from the rule as first derived

**Random numbers instead of incarnation counters.** A counter goes back with the disk, so it must be raised above what the
answerers know. Working through that by hand gave a failure: a start that announces a high number X to one member and dies,
then a real start Y, then a disk loss and a start Z with Y < Z < X. The member that knows X passes for aware of Z, and keeps
a vote from Y. So each start draws a random number, members keep the set of all that they have heard, and Raft messages carry
its exclusive or. Differing members swap sets. The set grows by one number for each start and is never pruned.

**The floor is the best log among the shortest sufficient set of answers**, not among all. Any sufficient set is safe by
itself. Each member's latest answer is kept, and asking goes on until the floor is reached. That holds for one bad disk only:
[older-disks.md](older-disks.md) raises it.

**An emptied member's answer counts when nobody else is missing.** Under the first rule, three members that lost power while
one lost its disk would wait for an operator. But the empty disk is then the one bad disk that is tolerated, and waiting can
bring nothing more. With anyone silent it still does not count.

**The members to ask come from the best log heard**, since an older disk also has an older membership. This leaves one hole: a
disk from when there was a single voter asks nobody.

**Resigning.** openraft cannot be told to step down. The member sends itself a vote request for a reserved ID that outranks
every ballot of the term, marked as a transfer of leadership. If it was leading it campaigns at once, and its followers grant
that without waiting. In the one log examined, the new term began 1 ms after the restarted member began to run.

**No lock around Raft's messages.** Awareness is checked before a message is handled and again before its reply leaves, so a
slow snapshot cannot hold up an announcement.

## The model

A call and its reply are one step. Ballots come from one pool in any order, and a leader's tally is stored on the members that
it counted, so no state names a member and sorting them removes the symmetry. The log carries grants and commits of one range.
An older disk is any prefix of the log, with the lowest vote that fits it. Membership changes, snapshots and partial appends are
not modelled; the tests with real sockets and disks cover the first two.

No violation was found:

| Members | Elections | Restarts | Bad disks | Further entries | States |
|---|---|---|---|---|---|
| 3 | 2 | 1 | 1 | 2 | 328,078 |
| 3 | 1 | 3 | 1 | 0 | 139,591 |
| 5 | 2 | 1 | 1 | 0 | 631,549 |
| 5 | 1 | 2 | 0 | 0 | 402,623 |
| 3 | 2 | 3 | 1 | 0 | 2,446,420 |
| 3 | 3 | 1 | 1 | 2 | 5,157,166 |
| 5 | 1 | 2 | 1 | 0 | 1,842,904 |
| 5 | 3 | 1 | 1 | 0 | 25,997,071 |

The last four took 700 CPU-seconds and run only with `--ignored`. The rest, with the removals below, take about 60.

| Removed | Members | What the checker finds |
|---|---|---|
| Refusing the unaware | 5 | An acknowledged entry is lost |
| Resigning | 5 | An acknowledged entry is lost |
| Adopting the highest vote | 5 | A member that lacks an acknowledged entry can be elected |
| The floor | 3 | A range is committed twice |
| One of the answers | 3, 5 | An epoch is granted twice; an entry is lost |
| Asking again | 5 | After one member dies, the other four cannot elect |
| Fencing | 3 | A range is committed twice |
| The limit of one bad disk | 3 | A member that lacks an acknowledged entry can be elected |

The case for adopting the vote needs three elections. That search had found nothing after 130 CPU-seconds and 2 GB, which could
have been read as the part being needless. A stronger property, that whoever could win the next election holds every acknowledged
entry, sees one election further, and found it after 251,000 states.

## What it costs

Three members cannot restart with one dead, nor five with two, until an operator vouches for the disk. One of the tests fell into
this by accident: it killed two of five while a third was still starting. That third node looked healthy, because it served from the
feed, so a waiting member now says whom it waits for.
