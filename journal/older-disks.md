# Several older disks at once

*Reversed: [the record](record.md) replaces all of this.*

[The restart rule](restart-rule.md) was built for one bad disk, and the manual said that two might go unnoticed. Restoring two
machines from snapshots showed what that means. With n4 and n5 down, n1 to n3 revoked a token, imported a fund and moved W. Then n1
and n2 got their older folders back. In 2 of 8 starts of all five, and always when n3 came last, the token worked again, the fund was
gone and `status` was clean. n3 dropped the only copy of the entries as an ordinary uncommitted tail.

Two things were wrong. A member went on as soon as three others had answered. And it took the shortest sufficient logs as its floor,
so even an answer from n3 could be ignored.

## Losing nothing

| Option | Verdict |
|---|---|
| Wait for every voter | Five members with one dead would never restart |
| Wait a few seconds at every start | With one member dead, each restart of another would leave three voters running for that long |
| Wait unless a leader answers | Safe, but with four voters and one dead no leader can be elected without the member that waits |
| Wait unless half of the voters answer that they have caught up since their own starts | Chosen. They meet every quorum and have forgotten nothing, so a rolling restart never waits |

The wait is 7 s, which leaves 2 s for a process to start listening. It is counted from when enough have answered, not from the
member's own start, since the first member may be up for an hour before the fourth. A member that is reading its disk now says so,
and is given 15 s. After all five nodes of a demo were killed, the first W came 7.9, 8.0 and 7.9 s after starting four of them, and 1.3,
0.7 and 1.0 s after starting all five. That was an unoptimised build on a busy machine.

The floor is the best log among the voters that still answer. When one falls silent, only the part that it knew to be committed
keeps counting. Its tail cannot block elections, and a member that answers once and crashes still protects what it had. A learner's
log does not count, because nobody could be elected to meet that floor.

**The model found a hole in the first version.** A member skips the wait because B vouches, with a long log. B then restarts on an older
disk and answers again, with a short one. The floor was lowered to that, though the leader, which was up and had the entry, had never
been heard. So a floor is now lowered only while the wait would be over anyway. The counterexample has 17 steps and needs two bad disks
with a restart between two answers. None of the tests with sockets would have met it.

## Finding what was lost

The first plan was a hash chain over the log, as forgotten votes let a leader reuse a ballot, and with it log IDs. It was dropped on
paper, for three reasons:

- A late member's commit index may be far behind the others' first kept entry. They could not check its hash without keeping one for
  every entry ever made.
- Members that upgrade have snapshots at different entries, so their chains would have no common start.
- It finds reuse only afterwards. Raft itself would take two different uncommitted entries with one ID for the same.

So reuse is prevented instead. A start that nobody vouches for skips a random number of terms, up to 2^32. A log ID then names one
entry and all before it, as Raft assumes, and the first and last ID of each leader describe a log of any length. Two such lists
conflict if, merged by index, their ballots ever fall or differ at one index. That test needs no common start, so the folders of
0.2.0 open as they are. It costs two IDs for each election, kept for ever, and four more bytes in each entry's ID. Terms in the logs are
now ten-digit numbers.

The commit index rides on the next append's sync. A sync of its own would sit in front of that append, so one is made only every
0.1 s, if needed. That is the window in which a committed entry passes for a tail. Raft is not given the saved index, so a start
replays as it did.

Mirrors hold the state in memory, and one that outlived the members' disks would have applied the new log's requests to the old
log's state. Every call to the leader now carries the last commit that the caller has heard of, which makes each node a witness.
The first version compared before it answered, and replied with a newer commit, which the mirror then took for its own: the witness
forgot what it knew without ever being checked against the new log. The test with a running mirror caught that.

## The way out

| Option | Verdict |
|---|---|
| The majority wins, and the late member's log is set aside | That is the silent loss again, with a file left behind |
| The longer or older log wins | Clients were told of both. Only a person knows which revocation matters |
| Write a backup from one folder, and `restore` | Fetches the whole chain again, and replaces every credential |
| Keep one member's log and make it the only voter; the others join as empty members | Chosen. Joining was there already, and it works whichever side is kept |

Every process has to restart, because a node's view never goes back. Members could discard their logs by themselves on meeting the
kept one, but then one command on the wrong machine would empty four others.

## The model

| Members | Elections | Restarts | Bad disks | Answers | Checked | States |
|---|---|---|---|---|---|---|
| 4 | 1 | 2 | 2 | In time | Nothing is lost | 341,224 |
| 3 | 1 | 3 | 3 | In time | Nothing is lost | 621,386 |
| 3 | 2 | 1 | 1 | May be late | No alarm | 124,408 |
| 3 | 2 | 1 | 1 | Waived by `trust-disk` | Every conflict that is shown is found | 130,481 |
| 5 | 1 | 2 | 2 | In time | Nothing is lost | 4,891,096 |
| 4 | 2 | 2 | 2 | In time | Nothing is lost | 13,790,131 |
| 3 | 3 | 1 | 1 | May be late | No alarm | 1,799,887 |
| 5 | 2 | 1 | 1 | May be late | No alarm | 2,512,735 |
| 3 | 3 | 1 | 1 | Waived by `trust-disk` | Every conflict that is shown is found | 1,793,658 |

The last five took 440 CPU-seconds, and run only with `--ignored`.

Leaving out the wait, the best log or the rule for lowering lets an incomplete member be elected. Leaving out the comparison, or
letting a ballot be drawn twice, lets a conflict pass. Time is not modelled: "in time" means that the wait never runs out. Nor are
mirrors, or the way out.

## A failed sync that says "no room"

A member reopened its log after `ENOSPC` or `EDQUOT`, whether a write or a sync had said so. After a failed sync Linux marks the
pages clean, so the reopened log can show entries that never reached the device. redb reports both failures alike, so the file under it
now marks those of syncs, and any of them stops the member until its process is restarted. A new process would read the same cached
pages, so every start first drops them. Treating the log as damaged and rejoining empty was rejected: disks of one size fill up together,
and every member would discard its log at once.

The store already treated every failed sync of a copy as final. It retried the syncs of its new folders, and no longer does. A
snapshot is written anew from memory, so retrying it is safe.
