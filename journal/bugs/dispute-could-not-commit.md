# Disputed blocks stayed certified while most voters' disks hung

**Found by** an independent test of the record and the ledger, run by a model, as a lead from reading the code.

**How it showed.** The ledger folders of two followers of three were frozen, and the chain signed a second checkpoint for block 639. Twenty seconds later, SQL at that block was still `certified`.
With one follower killed instead, or only the leader's disk frozen, it was refused.

A first attempt froze the whole data folders, and seemed to clear the product: SQL got 503. But that came from the query log, which could not be written either, and `/v1/watermark` still showed no dispute.

**Cause.** A dispute takes effect at its commit. Raft's heartbeats need no sync, so the leader went on confirming reads for as long as the disks hung. The fault model says that a voter which cannot write counts as down.

**Options.** The node that finds a dispute could refuse by itself, but the others would not know, and its watcher may be waiting on an earlier commit and never look. Voters could
ignore heartbeats while their disks hang, which causes elections that nobody can win, and covers only that cause.

**Fix.** A leader whose next entry has waited for 10 s confirms no reads until it is applied, and `status` says so. The voters cannot confirm them instead, since their logs go past what is applied.

**Cost.** Questions get 503 while the ledger can commit nothing, also if a single voter's disk hangs in a cluster of one, or while one huge import takes over 10 s to reach a majority.
A dispute can still wait for those 10 s. A shorter time would refuse questions on disks that are only slow.

**Test.** `a_ledger_that_can_commit_nothing_stops_confirming_reads`.

**Open.** An independent test of this fix, run by a model, imported 1.5 million rows over links of 20 Mbit/s. Questions got 503 once that entry had been under way for 10 s, where they used to be answered.
Counting its progress as a commit would let a dispute wait behind it for as long. So the refusal stays until a dispute can overtake an entry.
An import of funds goes in small parts, which a dispute can overtake. A list of tokens is one entry, so the fix is to send that in parts too. That needs a new command and a new field of the state, and has not been tried.
No test keeps this case: one that sent a large entry over narrow links saw no read refused, and why is not known.

By the code, each commit also starts the 10 s again, so a dispute could wait longer behind a ledger that commits a little every 9 s.
Timing every entry was tried. Its test saw no read refused either with or without that, so the change was not kept.
