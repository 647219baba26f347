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

## Twelve nodes and a million contracts

`harness backfill --events 10000000 --seed 8102 --profile benchmarks/profiles/million-contracts.toml --nodes 12` took 122 CPU-s on 8 cores, where 0.6.0 took 46.
W came after 5.8 s, and all 5,000 funds' holdings after 16.9 s. This profile is of one release run on **3 cores of a busy machine**, at 200 samples a second and without call stacks.
That run took 171 CPU-s, since a slower run has more of whatever costs by the second.

| CPU-s | Until W, at 13 s | Until all holdings, at 57 s | Until nothing is owed |
|---|---|---|---|
| All threads | 37 | 122 | 5 |
| The runtime's workers | 10 | 60 | 1.4 |
| Large reads and jobs | | 35 | 0.2 |
| Control | 9 | 13 | 1.5 |
| Sealing | 9 | | |
| Copies | 4.5 | 4.5 | 1 |
| Writing and merging runs | 1.7 | 1.4 | 0.8 |

So the cost is in the closing questions. Of the runtime's 60 s, 24 are in the kernel, 16 poll futures and timers, 5 are in the network's code, and only 1.2 make answers.
The 35 s are mostly reads of pages: copying them from the kernel, hashing them and searching them. **Making the stored sums' trees shows as only 0.5 s, and began 29 s after W.** The first merges began
2 s after W, and went on to the end. Both run at a low priority, so the questions kept the cores from the work that would have made them cheap.

By the profile's settings the funds have about 360,000 rows, nine tenths of them in members. Summed fund by fund, most rows cost a page in each run of both families, and each fund calls most stores.

| Suspect | Verdict |
|---|---|
| Questions sum directly what jobs are about to store, from many first runs | The main cause |
| Every query node reads every run's facts | Their tables took 1.1 s in all |
| Merges that are not worth their cost | At most 3.8 s in the threads that write and merge runs, and some of the copies' 10 s |

### The change

While 64 or more members lack their sums, a question about one waits for them, and then takes the newer view ([since replaced](sums-in-one-pass.md#waiting)). A wait for every member that lacks sums would
delay a single new fund, whose direct sum is faster than its job. A wait for each question would delay all of them for minutes on a long chain, so a node has one deadline of 5 s.
**Its effect on this benchmark has not been measured.** If the last runs and the jobs together take over 5 s, the remaining questions are summed directly as before.

### What remains, by likely gain

1. Measure the change, and whether 5 s is enough for the jobs.
2. Calls that wait for their turn seem to cost CPU. Each sends a pulse every 40 ms, which would explain the runtime's time in sockets and timers. One pulse for each connection, or fewer large reads under way on the node that asks, would bound that.
3. Control threads took 24 s, and about 0.2 s in each second even when little was committed. This was not compared with 0.6.0.
4. Funds of up to 16 rows still read every first run, and the first merge waits for a quiet second.
5. The 89 bytes an event, against 0.6.0's 52, have not been broken down by kind of file.
6. The dense run on three nodes was not profiled. In a profile of `harness mixed` on the same chain, the threads for runs took about 5 CPU-s until sealing ended, and about 5 after it, for the last runs and the merges.
