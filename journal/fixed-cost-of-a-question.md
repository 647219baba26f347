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

## A question costs by its thread switches

On this virtual machine a switch costs about 55 µs, with its interrupt and its cold caches, and that explains nearly all of `select 1`: 70 switches and 4 ms. No thread spins. A task that is woken from
outside a runtime of several threads wakes two of them, since the first has a second look for more work.

| Change | Switches for `select 1` or an absent wallet |
|---|---|
| The query log has a thread of its own, and a statement whose body comes at once is first logged with its text, in one line and not two | About 36 to 33 in the log |
| The third holder is a spare, and gets its lines every 50 ms | 33 to 26, or 0.25 ms |
| Reads are confirmed on a thread of their own | 11 to 9 |

The spare's gain comes from making the third copy later. An answer never waited for that copy. If one of the other two is slow, it now waits 4 ms longer, once.

| CPU-ms, in two alternating runs | 0.4.0 | Now |
|---|---|---|
| `select 1` | 5.7, 5.5 | 4.0, 4.6 |
| An absent wallet | 4.0, 4.3 | 3.1, 3.3 |
| A transaction, from memory | 7.5, 7.7 | 5.9, 6.4 |

**So a transaction misses its target of half.** Of its 6 ms, the log takes 1.7, SQL 1.6, the handler and the locator 1.4, the ledger 0.9 and HTTP 0.3. About 0.5 of all that is idle work.

| Not kept | Why |
|---|---|
| Filling a stream's file with zeros first, so that a sync changes no size | In a trial outside the product, 3.4 switches against 4.0, and no clear gain in time |
| Holding the first line back for 10 ms, so that a quick question has only one | About 7 switches. But a question that ends its node at once would leave no entry |
| Syncing on the thread that has the socket | 2 switches for each holder. But a disk that hangs could no longer say so |
