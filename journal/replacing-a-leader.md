# Replacing a leader before Raft's timeout

## The problem

Killing the leader stalled every question for up to 1.8 s, and a leader that ran a tenth of the time kept its role for good. The target is a worst second of 0.5 s.

[Voters already confirm reads without the leader](reads-by-voters.md), unless it fell silent with an entry under way. Nobody can then tell whether the entry
was committed and shown, so reads wait for the election: 1.1 to 1.4 s. Raft sees nothing wrong with a slow leader at all, since its heartbeats arrive.

## Options

| Option | Verdict |
|---|---|
| A shorter election timeout | Not built. It deposes a good leader whenever all machines are busy, and does nothing about a slow one. |
| Followers finish the commit. An entry that most voters have synced in its own term is committed, whether or not the leader knows. | Not built, though it would answer in milliseconds. A follower could then show an entry that the leader has not applied, and a later read through the leader would go back. Closing that makes every healthy read wait for the syncs in flight. |
| Reads skip entries that no client can see, such as leases | Not built. It needs two kinds of read and a list of harmless commands, in which one mistake is a wrong answer. It leaves the slow leader in place too. |
| Voters compare the leader with one another, and elect another when most agree | Built. It is an ordinary election, so safety does not rest on it. |

The comparison is what keeps it quiet under load: the leader must be ten times worse than a quorum of the others, as seen by a majority. Silence is counted in other
voters' answers as well as in time, so a node that was itself frozen suspects nobody. openraft's leader transfer already lets a candidate pass the followers' leases,
and needs no word from the leader.

## Figures

The longest read, in ms, in `benches/failover.rs`: five members in one process, commits without a pause, three runs each. It was a dev build on a busy machine,
where a healthy second's longest read took 50 to 200 ms.

| The leader is | Before | After |
|---|---|---|
| Killed | 224, 280, 1,398 | 288, 365, 417 |
| Paused | 1,315, 1,430, 1,501 | 107, 174, 195 |
| Running a tenth of the time | 569, 582, 1,399, through all six seconds | 469, 495, 531, and healthy from the fourth second |

The two short runs before had no entry under way at the fault. The three paused runs after were shorter than the wait for a silent leader, which looked like
a leader that had been deposed before the fault. Three more runs, with logs, showed no election without a fault. They gave 175, 316 and 521 for a kill, and 117, 192
and 472 for a pause, of which only the last had an entry under way. So the gain where it matters is from about 1.4 s to about 0.45 s.

## A wrong turn

The first test paused the leader for 400 ms at a time, and passed without the change. A leader that starved is replaced by the older rules. With pauses of 90 ms it fails without.

## The mirror's feed

A paused leader still held questions up for 0.7 s, which is a mirror's patience with its feed. Any paused member did that to the mirrors that it fed.
A shorter patience would have starved clusters change feeds all the time, so a mirror compares its member with the others, as the voters do.
In the benchmark, its longest read while each follower was paused fell from 685 and 789 ms to 38 and 116. With the leader paused it is 210 to 405 ms, nearly all of it the election.
