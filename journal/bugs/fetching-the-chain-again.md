# A few withheld events nearly tripled what a backfill fetched

With four unreliable endpoints and a few dozen events withheld for two minutes, a backfill fetched 2.75 times the chain's
bytes. Every answer was right, so no test had noticed. Providers charge by use.

We expected the unreliable endpoints to be the cause. They were not: a broken reply is resumed at its last checkpoint.
Reading the code gave two other causes, and counting the blocks served in the simulation confirmed both.

## Probes

To learn whether a gap had changed, a worker fetched its block twice from every endpoint. Two workers did that for every gap,
every 0.4 s. That is up to 4,800 blocks for one gap in two minutes, however long the chain.

| Option | |
|---|---|
| Probe something smaller than the block | Only the whole block can be held against its header |
| Back off on every gap | W would wait up to the longest pause after a repair |
| **Back off on all but the lowest** | W waits only for that one. When it clears, the others are probed at once |

Pauses now double up to 30 s. A probe also asks each endpoint once, and makes the full two tries only if that shows a change.
The price is that a higher gap which is repaired alone may stay listed for 30 s more.

## Ranges fetched twice

A streamed range is hashed only when it is sealed, and its blocks were dropped as they were encoded. So the first fault threw away
all of the range that had arrived, in every range under way, and again each time that a node went back to streaming.

Hashing on arrival would end that, for about 70 ns on every event of every healthy backfill ([source-cost.md](../source-cost.md)).
Instead a batch keeps what has arrived, and after a fault the careful path reads that in place of a new reply.

## Result

In `crates/ingest/tests/simulation/traffic.rs`, with four endpoints that cut 4% of replies and withhold 36 events for two minutes:

| | Blocks fetched beyond the chain's own | On a history of 128,000 blocks, by arithmetic |
|---|---|---|
| Before | 91,141 | 1.71 times |
| After | 8,009 | 1.06 times |

That chain is short, so the figures are nearly all probes. The second test there shows the other cause: block 0 was fetched twice for a fault
in a later window, and now no block outside a faulty window is. Both tests failed before the change.
