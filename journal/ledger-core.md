# The ledger's state machine

## The problem

Every promise ends in one question: may this commit exist, and does W move? That code has to be small enough to read in
one sitting, and the same on every replica. It also has to hand each query a view that cannot change under it, 300 times a
second, beside 400 workers' commits and a catalogue of 100,000 files.

## Persistent maps, so that a clone is a view

| Option | Why not, or why |
|---|---|
| One state under a read-write lock | A ten-minute scan either holds the lock or copies its part of the catalogue first. |
| Tables in an embedded database, with snapshots | I/O in the core, and every node needs the database, mirrors too. |
| Persistent maps (`imbl`), chosen | A clone costs a few reference counts. |

The first two were rejected on paper and not built. The choice paid three more times than planned:

- **Atomic commands.** `State::apply` runs a command on a clone and keeps it only on success. No check has to come before
  the first change, and no step needs an undo, so `commit.rs` reads from top to bottom.
- **Pins.** A view is an `Arc<State>`. The oldest one alive on a node is what its heartbeat reports, and collection waits
  for that. There is no call to pin or unpin, so none can be forgotten.
- **Background work.** Repair follows the catalogue by structural diff between two views.

Its costs at ten times the full catalogue are in [consensus.md](consensus.md).

## One list of files

Segments, index folds and the query log refer to files by ID, and one map says where each file's copies are. Repair,
draining, scrubbing and collection therefore know nothing of what a file is for. The query log got three copies, repair and
collection for the price of one `Work` variant.

The tip's lease lives for days, so "its lease has ended" cannot be what makes its unlisted files garbage. Each lease has a
sequence floor, which every commit raises past the names that it lists.

## One rewrite

Compacting settled tip blocks, fetching a lost segment again and replacing one that failed its audit began as three
commands. They are the same to the ledger: other files for the same blocks. The check is that the old and the new segments
give equal compact Merkle ranges, so a rewrite cannot change history whatever the worker did, and W never has to move back.

## Who reports checkpoints

The tip owner is the natural reporter, but then its death stops W until its lease runs out. A checkpoint is published about 30
blocks after its block was stored, so nothing but the report is missing at that moment. Every ledger member therefore
watches the endpoints, and a repeated report changes nothing.

## Where ranges end

The ledger cannot know how dense the chain is. Letting each worker take a large lease and trim it would make the first
round serial. A cumulative event count in the header would solve it, but only by having the simulated chain flatter its
indexer. So whoever reports a checkpoint that hands blocks to backfill brings the cuts, from sampled event counts. They are
unverified hints: a wrong one makes a range large, not wrong.

## What the first version got wrong

These were found in review.

- **Any name could take a lease.** A removed node kept working and committing. Leases now go only to listed nodes, and a
  removed name stays removed.
- **A checkpoint inside a settled segment was stored unchecked.** The ledger holds only a segment's borders, so a
  conflicting checkpoint there neither froze W nor was refused, and stayed in the map as if true. It is now dropped after the
  command, and counts only against the stored one that the reporter reads from the record page and sends with it.
- **A restored cluster looked like its predecessor.** It has the same chain and keys, and counts epochs from 1 again, so it
  would have collected an old store folder as garbage. A cluster is now named by the request that founded it.
- **The tip could settle over a checkpoint that contradicted it.** With a rival checkpoint known at 191 and a matching one
  at 255, the frontier took the highest match and W passed 191 with no conflict raised. The walk now stops at the first
  contradiction, and backfill's seam check finds the conflict.
- **A handover threw away good blocks.** It dropped every tip segment, for simplicity, so one withheld event took the signed
  blocks above it out of the log until they were fetched again. Runs that a checkpoint signs, and blocks above the newest
  checkpoint, now stay. Only the 64 blocks with the hole are fetched again.

The deterministic simulation found one more, at seed 255. A revoked range became *faulty* if it had a gap, and faulty ranges
are only probed, by the gap's block hash. When that gap was the tip's, on a block since orphaned, no endpoint ever served the
hash, and W stood still for good. Only a worker's commit now marks a range faulty.
