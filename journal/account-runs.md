# Keeping the runs of the index by account

The index by account has every leg of history, so one lost leg is a wrong balance for good. Its runs are written from workers' memory, merged, lost and
rebuilt while compaction moves the borders of the segments under them. This entry is about how the ledger can know that a run is whole, and what keeps runs few.

## Proof

The locator checks a new run only against the batch that it was made from, in the same process. That misses a batch that is dropped, doubled or given the wrong span.
Here sealing commits an additive fingerprint with each segment, and the ledger compares every rewrite, run and merge with what it is made from.

### A cover that has part of a segment

A tip run covers one checkpoint, and compaction later joins eight. If that run is lost, its hole is an eighth of a segment, which has one fingerprint.

| Option | Verdict |
|---|---|
| Keep a fingerprint for each checkpoint | 700,000 of them for each family on the full chain, in every node's memory |
| Discard every run that touches the segment | Each of those runs touches further segments, so one lost file can take the whole index |
| Take the segment's fingerprint less the other runs' | A merged run has no fingerprint for its share of one segment |
| **The builder measures the part and the rest from the stored events** | Chosen. It reads a whole segment for a part, and only after a loss |

The rest is measured and never worked out by subtraction, or the check would hold for any part.

### A segment without a fingerprint

Segments of 0.6.0 have none. A pass that only measures, before one that builds, would read history twice with the same code, and prove little more.
So the first run's commit records what its builder measured. This is weaker than sealing's proof: only an audit checks that first measurement.

### When two measurements differ

A merge that does not add up is discarded with its inputs, and the first idea was to do the same here: forget the fingerprint, and measure again.
But a fault that drops the same leg every time would then be refused once, and recorded at the second try. So the ledger only refuses, and an audit alone may forget a fingerprint.

That choice had two traps:

- A segment whose files are lost is stored again by a rewrite. A wrong fingerprint would have refused that for good, so derived data would have kept events lost.
  Such a rewrite now brings no fingerprints, and keeps the ledger's.
- One segment that does not add up would have had every run refused that it shared with hundreds of others. The builder now compares each segment before it takes it.

After a fingerprint is forgotten, a worker may still hold the measurement that was doubted. Ending leases does not stop that, since a run is built before its lease is taken.
So a measurement names its index generation.

### Disputes

Runs could go as soon as two checkpoints conflict. But they are true to the stored segments, a merged one has undisputed blocks too, and they would be built again from the same
segments at once. They go when a restore takes those segments off the log.

## One crate for both indexes

The locator's intake, schedule and merges moved to `runs`, behind a trait. Three things changed for both:

- **No batch is dropped for lack of memory.** The locator dropped keys and read them again later, which costs most when a node is already behind. Backfill now waits before it takes a range.
  It waits there, and not in the middle of one, so that it is never taken for a straggler.
- **A batch lives as long as its segment's commit is being tried.** The locator went by the worker's range leases, but compaction and decoding work before they take theirs.
- **A worker that is up and does not index its segments is passed over.**

On twelve nodes, 0.6.0's answers sometimes scanned events as if segments had no index. The cause was never found. Its sealing could commit a segment without an index
file and only log that. Collecting legs cannot fail, and whatever no run covers counts in `index_backlog` until some worker has built it.

## Merging

Merging after every 256 runs, as the locator did, makes 24 equal runs of a backfill of 6,250, and most of those are then merged again. The number of inputs now follows
from how many runs the backfill is expected to write. The price is that a look-up during a very large backfill may read up to 1,024 runs.

These figures are from a model of the rule in which a merge takes no time. The tests in `runs/src/schedule.rs` have the chosen rows.

| A backfill of 6,250 runs, about 100 billion events | Runs left | Times that a leg is merged |
|---|---|---|
| Merge at 256 | 9 | 1.66 |
| **Merge at a sixth of those expected** | 7 | 1.00 |

| Then a year of checkpoints, of 640,000 legs each | Runs on average | At most | Times that a tip's leg is merged |
|---|---|---|---|
| Large merges grow 16 times, as the locator's do | 36 | 68 | 4.5 |
| 8 times | 25 | 44 | 5.2 |
| 3 times | 12 | 23 | 8.7 |
| **8 times, or 3 once there are 20 runs** | 15 | 21 | 7.6 |

A growth of 3 is as good at the tip, but it would merge the runs that a large backfill leaves a second time.

## First measurements

These are from debug builds on a busy machine, so only the ratios say much.

| | |
|---|---|
| 8M events on two workers, by `ingest`'s example `pipeline`, twice | Backfill took 21.2 s, and its last runs 1.3 to 1.6 s more. Building the index again from the stored events took 9.7 to 9.9 s |
| A demo of 12 nodes on five cores, with 4M events, once | History was covered 1.5 s after W had reached its end |
| Its next 14 checkpoints, of 12,800 events each | `status` showed unindexed events for 107 to 270 ms after each |
