# One runner for maintenance jobs

## The problem

Ingest's upkeep, the holdings index, the locator and repair each had a scheduler, and uploads to the archive were about to need a fifth.
Read side by side, they had three queues with a limit and a pause after failure, five ways to take and give up a lease, two records of
how long another node has stalled, and two copies of the loop that stores files and commits them.

## Options

| | |
|---|---|
| One loop that also plans, set up by parameters | The four look for work at different moments, each for a measured reason: upkeep by the segments that it examined, the index at once after an import, the locator after any change. Every one would have become a parameter. |
| One queue for all kinds, with priorities | It changes behaviour, and the kinds wait for different things: cores, the link, other nodes. Threads' niceness already ranks them. |
| Jobs listed in the ledger | Every job would cost commits even when it cannot be done. Today what is due follows from the state, so nothing has to survive a crash. |
| **A queue for each kind, fed by that kind's own planner** | Chosen |

`jobs::Runner` has the queue, the limit and the back-off. `jobs::leased` has the lease, `jobs::Stalls` the hand-over, and `Store::publish` the retries.

We first wanted the runner to take each job's lease. But upkeep prepares a rewrite before it asks for one, so that a job which cannot be done writes
nothing to the ledger.

Repair uses the lease, the hand-over and the rendezvous hash, and not the queue. It plans one round, commits it as a whole, and learns from it
before it plans the next. As a queue of one job it would have been longer.

## What changed all the same

- The locator now sends a commit again if its fate is unknown, as ingest did.
- A shard of a merge that keeps failing no longer keeps the node's other shards waiting.
- The code did not shrink. The four users lost about 110 lines, and the shared code with its tests has about 430.
