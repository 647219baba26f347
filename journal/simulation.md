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

It now tries again, and 6,000 seeds pass. An endpoint that answers and leaves a checkpoint out, or a watcher that is over eight behind, can
still cause this. Waiting for the signature would let one bad checkpoint stop W for good, which is worse.
