# Where the contract dictionary lives, and how it is made

## The problem

In format 2, contracts' addresses took 8.3 of an event's 67 bytes, and the holdings index hashed each of them again. Small IDs help both.
But a segment that uses IDs cannot be read without their dictionary, workers backfill in any order, and new contracts never stop coming.

## Where it lives

The plan was a frozen file of the busiest contracts, built from the first segments and replaced now and then. We began with the list of what that
needs, and did not build it.

| | Frozen files | **A list in the ledger that only grows** |
|---|---|---|
| Safety | Three copies and the archive's, exempt from eviction. Its loss is that of every segment that uses it. | That of the catalogue, without which segments are no use either |
| A restore, or a ledger that goes back | Must find the files that its segments name | Segments and entries come and go together |
| Readers | Load it, which can wait and fail, and cache several generations | Have it in their view |
| An ID's meaning | One for each generation, so a sum across segments must translate | One for good, so sums and the index can use arrays |
| The first segments | Go without until it is built | Use it from their next page |
| Memory | That of the generations in use | Grows, and is on every node |
| The ledger | Lists one more file | Carries 21 bytes for each entry in its log and snapshots |

The last two rows are the price. The ledger bounds them: 2^20 entries, and one more for every 32,768 certified events. At 100 billion events that is
at most 4.1 million entries, or about 120 MB in memory, beside a catalogue of about 400. A contract that has gone quiet keeps its entry.

## How it is made

With 18 workers, the first round of ranges is 9 million events. So a dictionary that waits for one sealed segment misses a tenth of a backfill of
100 million. Since IDs never change, a sealer can instead report what it lacks after each page, and take a longer list before the next.

Nobody coordinates. Each worker proposes what it has met on two pages, busiest first, and the ledger drops what it has. Admitting at first sight would
save a few more bytes on Corvid, where contracts recur. We expect a real chain to fill the room with contracts that emit once, and did not measure that.

A view must be cheap to clone, and extending a flat array of a million entries would copy 20 MB for each request. So the list has chunks of 4,096,
and all clones share one hash table. The table only suggests IDs, which each clone checks against its own list.

## A trap

A lease fences a backfill's commit when the ledger has gone back. Upkeep, though, seals before it asks for its lease, and a node that does not vote can
follow the ledger into a new generation without a restart. It could then have replaced a good segment with one that used lost IDs. It now checks under the
lease that the dictionary includes the one that it sealed with. `mutations/rewrite-with-lost-contract-ids.patch` removes that check.
