# The query log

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

## What it costs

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
