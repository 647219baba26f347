# The query log in the archive

This replaces the design in [query-log.md](query-log.md). One choice is reversed: [every stream now waits for its first mark](bugs/replacing-stream-does-not-wait-for-its-mark.md), under load too.

**Problem.** Two independent scripts broke the log of 0.4.0. With nine nodes named after their zones, the loss of one zone
[lost 100 of 900 answered questions](bugs/lost-zone-loses-logged-questions.md). A question whose node was killed
[had no entry](bugs/killed-question-has-no-entry.md). Its own tests showed four more faults. Disks that went back to recent images lost entries
unnoticed. A disk that was replaced during a total restart named a loss that was not real. Full disks refused `backup`, and
256 MiB of waiting entries refused `log`. And every backup copied the whole log, which by extrapolation is 325 GB and four hours after five years.

Most of these have one cause. The log could not tell what a spool ought to have had. So it reasoned from who had lapsed or restarted in which
round, and that reasoning had been mended again and again.

## Options

Only the last was built. The figures of the others are arithmetic, for twelve nodes and seven years.

| Option | Why not |
|---|---|
| Write each entry to the archive before its answer | A bucket's latency on every answer, and no answers while it is gone |
| A second Raft group for the log | Answers would stop in each election, and all logging would fall on the voters' disks |
| Send each entry to a majority of the voters | The same five disks take every entry, and a majority need not span two zones |
| Each node uploads its spool every 30 s | No collector, but 88 million objects and each entry two or three times, so it needs merging and deletion again |
| Each node uploads its entries every second, in place of marks | A million writes a day, and the same merging |
| Keep sending single lines to any three spools, and number them | A line that failed on all leaves a hole that looks like a loss. And nobody knows which two spools took the last lines of a dead node |
| **Ordered streams with fixed holders, marks, and rounds in the archive** | |

A stream names its holders in its first line, and each holder has a prefix. So one number describes a copy, a collector reads one copy and not three,
and "may be missing" has an exact rule: the archive has less than was known to count, or the writer is gone and two holders of different
zones are both unread. A restart is no longer a suspect, since a holder that went back has less than its mark says.

The archive's create-if-absent picks between collectors, so any node may collect and the ledger is not asked. A spool that a collector misses goes on
taking entries, and collects itself in its turn. That made the relay needless. [The internals](../docs/internals/query-log.md) have the rules.

## Smaller choices

- **An opening is written, and synced only with the next awaited line or after 50 ms.** One call at a time is under way to a holder, so a synced opening would make
  a quick question wait for two syncs in a row. A killed process loses nothing by this. A loss of power on all three holders can lose the openings of the last 50 ms.
- **The first answer after a quiet spell waits for its mark**, for at most 0.25 s, and not at all while the archive is late. Otherwise one question, followed
  at once by a rollback of every disk, would be a race with the mark. Under load nothing waits.
- **A stream ends after 3 s of quiet.** Its last mark then gives its exact length, so two lost disks are no loss if the third has that much.
- **Losses are worked out from accounts at each reading**, and not stored as verdicts. A disk that seemed lost and comes back ends its loss.
- **No merging.** A round at 2,000 entries a second is 1.5 MB, which is a fair object. A quiet cluster's entries ride in the round's own object.
  Rounds index each other in spans of eight, so `a_period_or_a_rare_user_is_found_in_a_few_reads…` finds any of 3,000 rounds in at most 4 reads. The price is that a
  long export of a quiet period reads 4,320 small objects for each day, up to 32 at a time.
- **The clock vote stays.** It was meant to go, with its job left to NTP. But times now also steer the index, and removing it would bring back
  [a fixed bug](bugs/clock-ahead-clouds-the-log.md) to save 125 lines. No question waits for it any more, only readiness.
- **Salvage around bad sectors went.** Another copy is read instead. If no copy can be read, the files stay and the loss is named until one can.

## What it costs

These are development builds on four cores of a shared machine with a load of 100 to 140, so they are upper bounds, and the tails say little.

`benches/rate.rs` runs the log alone: twelve nodes in three zones in one process, on one disk, with a folder as the archive. It times each
entry from its arrival until its answer may go, and checks that all are read back.

| Entries a second | For | Median | p99 | Objects left |
|---|---|---|---|---|
| 1, so each follows a quiet spell and waits for its mark | 24 s | 22 ms | 53 ms | 3 |
| 300 | 15 s | 4.1 ms | 36 ms | 4 |
| 2,000, two runs | 45 s | 9.7 and 7.6 ms | 60 and 48 ms | 7 |
| 10,000, which filled the four cores and ended 3 s late | 45 s | 65 ms | 412 ms | 10 |

At 2,000 a second an entry took 0.85 ms of CPU on all nodes together, over half of it in the kernel, and 37 bytes in the archive. Those entries have no bound, so real ones are larger.
Reading all 90,000 back took 1.4 and 2.6 s. Reading the 450,000 took 36 s, and in two later runs 72 and 53 s.

The reading itself took 3.5 s of those, which is in proportion. The rest was the wait for the last rounds. A node learns of another's round only when that ends, and turns are 2 s apart.
So once a round takes longer than that, the next node starts the same one, which slows both, until all do. A trace showed all twelve nodes read the same 150 to 190 MB for about 33 s, twice over,
with eleven results thrown away each time. After 10 s the reader added a pass of its own. Nothing was lost, but some entries took about 70 s to reach the archive.
Nodes now [take turns](bugs/slow-round-is-made-by-every-node.md).

Whole answers, with `harness queries --events 200000 --timeline 8` at 300 a second on three nodes, old and new in turn:

| Holdings | Median, ms | p99, ms |
|---|---|---|
| The old log | 41, 31, 34 | 204, 257, 191 |
| This one | 34, 41, 33 | 109, 350, 139 |

No difference shows through that noise. A question now sends two or three lines where it sent one or two, but still waits for one sync. Whole answers at 2,000 a second were not measured.
With MinIO as the archive, three nodes gave 40,380 answers at up to 580 a second, while one was wiped, one was killed and MinIO was paused for 50 s. All were logged, and no loss was named.

## Wrong guesses

- The first writer looked at its holders every 50 ms. A test then saw an answer rest on one zone just after two others had come back. It now looks before it takes each line.
- A collector that lists the spools while the writers go on sees a writer report more than its holders had when they were listed, and names a false loss. So a round has two
  phases: writers first, and then the spools, which leave newer streams alone.
- The data folders of 0.3.0 in `tests/stored` were expected to give no loss. Two of their spools carry the marker of unsynced lines from another boot, which 0.3.0 and 0.4.0 also count as lapses. The test now expects those two.
- The design was meant to shrink the crate, and did not: it has 3,700 lines without its tests, 500 of them for old logs, where it had 2,900. What went is the reasoning about rounds, the relay, the copying between spools, the merging,
  and every commit to the ledger. What came is the writer, the index, and the code that moves old logs.

## What it leaves

- A loss goes unnoticed if an entry's holders go back to images taken after the last mark, or if [every node does](bugs/older-disks-without-the-archive.md) while the archive was out of reach. Only a write to the archive before each answer would close that.
- If a node and one other holder lose their disks under load, a loss is named although the third holder usually has everything.
- The entries of the last 20 s die with the whole cluster. Their marks name them, and so does [the restore](bugs/cut-off-cluster-loses-entries-unnamed.md).
