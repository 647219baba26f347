# The query log

**Reversed** by [the query log in the archive](query-log-in-the-archive.md), which also outdates the bug entries about spools, collections and pieces.

**Problem.** An entry went to its node's spool, unsynced, and reached the store up to 2 s later. A node that lost power or
its disk took those entries with it, although their answers had been sent. The checker excused exactly these losses.

Reading the code showed a second fault. `log` and `backup` parsed every entry ever written into one list, even for
`--limit 100`. At a few hundred bytes each, some months of questions would have filled the node that was asked.

## Options

A loop of appends, each with `fdatasync`, took 0.35 ms at the median and 1.4 ms at p99. So the first guess was that waiting
for a sync would cost nothing that matters. It was built (`d747cc3`), and the guess was wrong: beside the ledger's and the
tip's syncs, and as the slower of two, it set the tail.

`harness queries --events 2000000 --seconds 5`, the warm phase at 300 a second, on three nodes. These are development builds,
alternating on a shared machine with a load of 15 to 60, so only the differences count. Times are in milliseconds.

| Before an answer is sent, its entry is | p50 | p99 | Lost when |
|---|---|---|---|
| In this node's spool | 2.0 to 3.1 | 3.5, 3.6, 3.4, 7.4, 3.6, 4.3 | The node loses power or its disk within 2 s |
| Synced on two nodes, in groups | 2.6 to 6.9 | 13, 11, 4.4, 62, 4.6, 11 | Two disks are lost |
| In two spools, never synced | 2.2 to 2.9 | 8.4, 3.5, 5.0 | Both lose power before archiving |
| In two spools, and synced just after | 2.3 to 2.6 | 3.8, 4.0, 4.4 | Both lose power within about 50 ms |

The last was chosen. No single failure loses an entry, and the aim of 10 ms at p99 stays in reach. The first question after a
pause is synced at once, so the 50 ms apply only under load. The checker no longer excuses anything.

## What it cost

This section and the next were reversed by [collecting in rounds](#naming-what-is-missing).

Both nodes archive their spool, so the store has each entry twice and readers drop the repeat. Holding the second copy only
until the first is archived would halve that, but needs sequence numbers and a time-out. It was not built.

A silent neighbour costs each answer 20 ms until the ledger lists it as down. In return, a node with a full disk now answers,
where it had to refuse: its neighbours keep its entries.

`log` still reads the whole log, in batches, keeping only what it will return. Pieces are not in order of time, and the
ledger does not know their times.

## When every copy is lost

The reader passed over a piece with no copy, so that it would not take the rest of the log with it. The checker wiped six disks
at once and got a log that lacked 75 entries and did not say so. The dead pieces also counted as under-replicated for ever.

Failing every later reading would have been as bad. Naming the lost node and times would need both in the ledger, a change of its
stored format. So a dead piece is replaced, by the commit that replaces any piece, with a note of the loss. The note is in the
log itself, so it outlives a restore. It gives only an upper limit on the time. The neighbour's piece often has the same entries,
so it says that they *may* be missing.

## Naming what is missing

**Problem.** The reader asked only the nodes that were up to archive their spools, and knew nothing of the others. With two of
five nodes killed it showed none of 20 answered questions and no loss. Two wiped disks left no trace at all. A handler that was
dropped because its client hung up wrote nothing, and a streamed answer was logged as certified before it could fail.
Each node also committed its own unsorted pieces every 5 s, they never merged, and `log --limit 1` read them all.

These options were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Report every node that is down | One dead or replaced node is within the fault model, and would fail every backup |
| Number each node's entries, and look for holes | What a wiped disk loses is the tail, which leaves no hole |
| Each node archives its own spool, once a minute | Ledger entries still grow with the nodes, every entry is stored twice, and a minute is at risk |
| **One node collects all spools in a round** | |

A round is one moment for all spools, so "may be missing" has an exact rule with no clock in it: two spools lapse in the same
round. It costs two ledger entries for any number of nodes, drops the second copy before storing, and gives pieces in order of
time. The ledger holds each spool's position, a file with a random name, so an empty or older disk cannot show it.

The rule needed three changes of behaviour.

- **One spool no longer does.** An answer needs two, or the loss of one disk would have to be reported. A node that can confirm
  a view reaches at least two members that can write.
- **A spool takes no entries until the ledger has its position**, or a disk wiped in its first seconds would pass for a new one.
- **Power loss must be told from a restart.** Waiting for each sync was measured above, and sets the tail. Reporting every reboot
  would leave a false loss for good. So a marker with the boot's ID is on disk while lines may be unsynced. Only the first entry
  after 3 s of quiet waits, for the marker's sync.

It errs on the safe side. A node that stays down for a week lapses for that week, so a disk that is replaced meanwhile is reported
until the first node returns, and for good if that is removed instead.

An answer that is whole before it is sent, such as holdings, is still one write. A streamed one writes its start, and then its end
under the same key without waiting for the second spool. Statements on the PostgreSQL port all count as streamed.

## Reading and merging

A merge of sorted pieces holds a frame of each piece that overlaps, and a wrong clock makes all of them overlap. So the reader
makes a page at a time: it keeps the lowest 8 MiB past its last key, and skips frames that start beyond them. It needs no view
between pages. `--limit` runs the same code backwards. In `pieces_merge_and_the_newest_entry_costs_one_frame`, 70 rounds of
300 entries leave at most 14 pieces, and one entry costs under 100 kB of reads.

By arithmetic, 300 questions a second at about 50 bytes each make 40 to 80 full pieces a day, where there were 10,600. That rate
has not been run for long.

Pieces of 0.2.0 are sorted once, in the background or by the first reader, so the reader knows one format.
A folder in which 0.2.0 had logged 700 refused statements of 8 MiB was upgraded with a development build, on a busy machine. Sorting
it took 11 minutes of one core, most of it in unoptimised JSON escaping, and the first `log` waited for that. The node peaked at
266 MiB, where 0.2.0 took over 5 GiB. After that `log --limit 1` took 0.6 s, and the command 67 MiB.

## A recent image beside a lost disk

We had written that only two nodes on recent disk images could lose an entry unnoticed. The checker, once it ran under the harness's faults, showed
that one image is enough. `n1` restarted on an image that was 4 s old, which still had its collected position and so looked intact. `n1` was also the
collector, and a collector that has just started waited a whole interval. Just before that ended, the holder of the other copies was wiped. One
lapse alone is no loss, so four answered questions were gone and `losses` was empty.

| Option | Verdict |
|---|---|
| Collect as soon as a node with a spool stops or starts | Built. In that run nothing is lost now |
| Count every restart as a lapse | A total restart, or an upgrade, would leave a lasting loss on record and fail every backup |
| Count a restart as the second lapse of any lost spool | The same for a rolling restart while one machine is dead |
| **Count it only if the lost spool's lapse began in the same round** | Built. The price is a reported loss that may not be real, when a disk is replaced during a total restart |
| Have heartbeats carry each spool's end, so that an image is recognised | Not built. The leader forgets them at an election, so the limit would only move |
