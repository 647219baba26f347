# Imports, recounts and auditing sums

*The index that this describes was replaced by [the index by account](index-by-account.md).*

*Partly reversed: [giant-imports](giant-imports.md) makes a large patch in strips on all workers, which this entry rejects.*

**Problem.** Each fold had one patch, with every fund changed since the fold was made. So one import of one wallet rewrote a file
for every fold, 3,140 on the full chain, at two ledger entries each, and copied all earlier corrections as it went. A few hundred
imports kept a cluster busy for as long as they lasted. An ABI rewrote every file, because counts of undecoded events shared them
with balances, and holdings paused for 20 s. And nothing checked a fold.

## Imports

Only the last was built.

| Option | Why not |
|---|---|
| No index for a late fund: read its located pages, and cache | A median fund is on 4,643 pages, and a tenth are on over 100,000. Each node that restarts or forgets would read them again |
| A list of patches on each fold, in place of one | Earlier imports no longer matter, but history does: still a job for each fold |
| A patch on each of the widest folds, split if it is too large | About 20 jobs an import. "Too large" is known only after trying, so the ledger would have to record refusals |
| One index for each batch, cut into strips that many nodes make | Strips of two batches meet at different borders, so a merge needs a step of its own to drop what it replaces |
| One index for each batch, made by one node | |

A patch is a rectangle: a range of the registry's versions by a span of blocks. The ledger takes one only if it replaces the whole of each
that it meets. So a first patch, its continuation, a merge and the repair of a lost file are all one job: gather the rectangle's legs from
whatever has them, and write them. The job sees the size as it goes, and adds tiles and sums only if they are needed.

The price is that a giant's legs all pass through one node. By our estimate that is 2 GB on the full chain. It has not been timed there.

Two further rules made the planning cheap:

- **A fold takes only what all of its inputs have.** Higher folds used to take every current fund, and so waited for patches. Now a fold
  vouches for everything below it, and what a version lacks is found by stepping over the widest folds: some 35 steps, whatever the history.
- **Leases count as patches.** A job is no longer chosen again once its lease is granted. With imports every 100 ms the choice would always
  have changed by then, and none would have started.

Taking late funds into the folds stays as it was: everything is written anew when half of the funds have changed, so each change pays for
two funds' rewriting. Taking in each merged patch would cost a pass over all folds for no gain, since a patch is read as quickly.

| 24 imports of one fund, 70 segments, 9 folds | Before, by counting | Now, as the test bounds it |
|---|---|---|
| Files written, and ledger entries, for each import | 9 or more, and 19 or more | About 1, and at most 6 |
| Segments' files and folds changed | Every fold | None |

`harness onboarding --events 10000000` at `a70324d`: three nodes, 300 imports and corrections in 30 s, a giant, an ABI, 300 questions a second
and a killed node. It is one run, on a machine with over twice as much other work as cores, and no question failed.

| | Median | p99 | Worst |
|---|---|---|---|
| An import, until its right answer | 0.11 s | | 3.4 s |
| The giant | | | 1.2 s |
| Other funds | 12 ms | 58 ms | 728 ms |
| Unregistered wallets | 65 ms | 2.0 s | 3.2 s |

A few commits earlier, a build with debug assertions took 30 s at the median. With only two imports it was saturated too, by the questions
about wallets. An import's first question and its patch still read the same pages, each for itself.

## ABIs

| Option | Why not |
|---|---|
| A second file for each segment and fold, with the counts | A quarter more files in the ledger, and twice the reads for every look-up, also in a cluster that never adds an ABI |
| Store only the difference between two versions | A contract's first undecoded event is a minimum, which no difference can raise |
| Leave the counts where they are, and ignore them once they are outdated | |

A *recount* is a patch with only counts, so it needed no new job. The planner says of each file whether it gives all, or only balances,
and the counts of those blocks are planned apart. Until an ABI is added, a look-up reads what it did. After one, it reads a few tiles more.

That brought one wrong count, which the model test found with one of its seeds: 185 for 182. Neighbouring reads of one file are joined
across the blocks between them, which is sound where those have no event. But a recount also covers segments that were since rewritten with
counts of their own, and joining across those counted them twice. A test now builds that case.

The list of emitters had been one, under the decoder's version, so a takeover made every node read five million facts again. It is now
two, and only the small one depends on the decoder.

The takeover waits for the recount, less 131,072 events. With no slack, a busy tip could stay ahead of it for good. During a backfill
new segments still count under the old version, so the takeover may wait for the backfill's end. Counting under both at sealing would
have put a second pass on the main figure's path.

Superseded outcome files are dropped by the ledger itself, 1,024 segments with each command. Doing it all in the takeover would have been
one command that touches 400,000 segments on every node.

## Auditing sums

Summing again and comparing bytes would run the same code twice, and fails as soon as a segment is rewritten with other borders or newer
funds. The audit adds up each amount times a hash of its fund, token, kind and due block, on both sides, which knows nothing of merging.

The first try reused the checksum that guards a segment's file, and the model test failed nearly every fold. That one hashes the amount, so
it is the same only for the same postings. A checksum of sums has to be linear in the amounts.

Lists of emitters may leave out what earlier blocks list, so two honest ones can differ. They are compared as they are, and if that fails,
again with the earlier lists added to both.
