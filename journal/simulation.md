# Simulating ingest

The ledger's state machine is pure, but the code that decides what to commit is async and full of time-outs. To run that
very code by seed, it spawns nothing and draws no random numbers, and takes the ledger, store, endpoints and threads as
traits. There is no clock trait: tokio's clock can already be paused and advanced, and a trait would have meant writing
`timeout` again. A pause is a wrapper that stops polling a node's tasks while time goes on, as SIGSTOP does.

`tokio::sync::watch` spreads its waiters over several lists at random, so it would wake them in an order that no seed
replays. The one place with several waiters uses `Notify`. A test runs seeds twice and compares every command, time and result.

## What it found

The first run failed 11 of 24 seeds. None broke an invariant; all were failures to make progress after healing.

| Bug | Seen as |
|---|---|
| Idle lanes held the memory permits that a lane in mid-range needed | A lease that lived 40 s with no commit |
| Merging a window came before decoding it. A window too large to merge was never decoded for a new ABI | W stuck below stored blocks |
| A lost file of an unsettled segment was not fetched again | 3 of the next 100 seeds |

One later failure, in a long run that I stopped before it named the seed, looked like the test's own fault: a random lie
could replace the one that withholds an event for good. I fixed that, and the same seeds then passed.

3,000 seeds then passed: 804,103 commands, of which 5,225 were commits refused by fencing, in 1,270 CPU-seconds.

## Can it fail?

With the tip's rollback removed, 8 of 48 seeds fail. I had expected nearly all. In the others the system can heal by
another road: a tip stuck on an orphan falls two checkpoints behind, and backfill replaces it. The simulation bounds the
time to heal at a minute, so it says nothing about lag.

It does not cover Raft, the store's own logic, HTTP or conflicting checkpoints.

## A checkpoint that was passed over

Splitting ranges shifted every seed's timing, and seed 1299 of 2,000 then ended without the signature of one checkpoint. The watcher
had been cut off for two checkpoints, and reported the newer alone. It does ask for those that it skipped, but took a failure of that
request for an empty reply. The tip's blocks settled under the newer one, and nothing fetches a signature later. W was right.

It now tries again. An endpoint that answers and leaves a checkpoint out could still cause this, and waiting for the signature would let
one bad checkpoint stop W for good. So W goes on, and every endpoint is asked for the missing one afterwards. The ledger can keep it
only while a segment ends on it, so merges do not cross such a border.

## What it could not find

The simulation heals every fault after 40 s, and each of its replies ends. So it never asked whether one honest endpoint is enough
beside one that stays bad. Reading the code for that question gave the first two of these; each has a test that failed before.

| Bug | Seen as |
|---|---|
| A reply had to keep bringing bytes, but never had to end | With one of two endpoints dripping, W stood at 0 or 64 after ten minutes |
| Latency over 2 s was allowed for only while every endpoint failed | Beside a quick endpoint that was behind, the slow honest one was never heard |
| A restored ledger is founded with a checkpoint, and the watcher cut only the blocks above that | Nothing was fetched until the chain's next checkpoint, and then all of history was one range, for one worker |
| A new decoder version came before lost outcomes | Where the new one failed its anti-join, the active one's were never made again |

A reply is now left after 30 s if another endpoint is ready. With no such condition, a lone slow endpoint could never deliver a large
block. Two that are both too slow for one are [given more time](bugs/slow-block-never-delivered.md).

## Tests on the real clock

Five copies of the `source` tests, each running all of its tests at once, were put on two cores. Each
failed 6 to 12 tests, for three causes.

| Cause | Change |
|---|---|
| Backfill and upkeep run at low priority, and starved beside the other tests' chains | The tests ran them at ordinary priority, [until their waits followed progress](bugs/source-tests-at-another-priority.md) |
| A fork lasts three seconds, and could pass unseen | The test forks again until it has seen an orphan stored |
| A gap was expected to be listed as soon as a later block was stored | The test waits for the gap, and then requires it at every look |

The count of rollbacks between two endpoints did not fail, but one stall of 0.4 s can add one, so that test moved to virtual time.
With no lead required it counts 9 to 15 rollbacks there.

Under the same load, two tests still fail: `a_wholly_broken_source_makes_a_bounded_report` needs more CPU than it gets in two minutes,
and `a_slow_reply_is_left_for_another_endpoint` sees an endpoint that really was silent for 2 s. With 16 tests at once on two cores,
28 runs passed. So did 11 on one core, stopped for up to 3 s every few seconds. Seeds 0 to 1,999 and 100,000 to 103,999 pass.
