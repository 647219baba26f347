# The fixed cost of a question

Once a look-up reads rows and makes one call to the locator, most of a small question is what every question pays: confirming the view,
and writing the query log. An absent wallet shows that cost. All figures are CPU time of all nodes, with one question at a time,
three nodes on four cores of a machine with two to four times more work than cores, and one run each. They are rough.

| An absent wallet | CPU-ms |
|---|---|
| 0.4.0 | 2.7, 3.1 |
| With the archive's rule, by which each read asked the leader and all voters | 4.6, 4.9 |
| Asking the leader only when needed | 3.8, 4.0 |

## The leader is asked only when needed

The ledger's threads took 31% of the profile. Each read made six calls: three to the voters, one to the leader, and the leader's two.
The voters alone confirm a read unless one has an entry that it has not applied. So the leader is asked when a reply shows that, when the
last round did, or after 25 ms. What counts as confirmed has not changed.

## A statement begins while its view is confirmed

Holdings already did. A short SQL statement now does too. Its tables may depend on any part of the view, so the result counts only if
the very same view is confirmed, and otherwise it runs again. That saves a round trip, which one machine cannot show. It was not timed.

## The log's sync stays after the work

The plan was to sync an unfinished entry with the bound while the work runs, as streamed answers do, and to send its end without waiting.
But a small answer that a client has received is logged as certified even if its node is lost at that moment, and a fault test checks it.
That takes a sync after the work. Logging it as answered beforehand would be false if the node stopped. So neither was built.

## Fewer calls for a wallet's pages did not pay

Each segment is read by its usual holder, so a wallet calls nearly every node. 59e5fa0b asked one holder of each set, or the node itself.

| CPU-ms for a wallet | First 60, from disk | Next 300 | All cached |
|---|---|---|---|
| 3 nodes, usual holders | 32.8 | 16.6 | 10.3 |
| 3 nodes, fewest calls | 31.5 | 18.7 | 11.5 |
| 12 nodes, usual holders | 38.6 | 22.6 | 14.3 |
| 12 nodes, fewest calls | 46.3 | 24.2 | 15.2 |

We had expected it to save 2 ms on twelve nodes. It also fills three caches with each page, so it was removed. The locator keeps that rule.

## What is left

The query log sends two lines to three holders, each by way of a blocking thread. About a quarter of the profile is the kernel switching and waking threads.
