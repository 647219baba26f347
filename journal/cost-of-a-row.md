# What a row of holdings costs

**Problem.** On the full chain, holdings at 300 a second had a p99 of 173 to 349 ms, the largest fund ten times a second left 42% unanswered,
and all funds took 19.6 s to reconcile. We suspected that small answers waited behind large ones. Nothing had been profiled.

## The stand-in

One idle virtual machine of 8 cores, and 50M events over a million contracts in 720 segments. Funds of up to 120,000 wallets gave a giant of 441,000
tokens, and 2.9M balances in all. The node that is asked had four cores to itself. Ten stores, two more members and the client shared the other four, so
the stores are the limit sooner than in a real cluster, and no call crosses a network. The oracle checked the benchmark's answers, and whole holdings,
a statement, a reconciliation and a sum in SQL were the same byte for byte before and after. Each figure is one run.

## The roofline

A row is 31 bytes in and 81 out. Decoding and writing it take about 60 ns, and its two marks are two misses in a table of 100 MB or more, which can
overlap. So 150 ns was the mark to aim at. It took **4,000 ns** of the asked node, even when the keeper's reply was remembered.

| Share of a reconciliation's CPU on that node | |
|---|---|
| Probes of the lists of emitters, one at a time and each under a lock | 43% |
| `memcmp`, and look-ups in the token list | 14% |
| Decoding the keeper's section | 6% |
| Reading the CSV file | About 15% |

The keeper's reply had an entry for every contract that had ever named one of the wallets, NFTs and non-tokens among them, and each took a probe.
That profile is of a smaller chain on a busy machine.

## Who does what

| Option | |
|---|---|
| Keepers render, and the asked node relays | Marks need the lists of emitters. On every store those are 100 MB or more, to be fed during backfill. And 81 bytes a row would cross the asked node's link twice |
| The lists cut by range of tokens, each with its keeper | A fund that is one shard would need all 64 |
| Send the books to the keepers | It moves as many bytes as fetching the balances, and the marks still come from the asked node |
| The lists in address order, so that a shard's probes are neighbours | Many addresses start alike, and would crowd one part of the table |
| **Keepers apply the rules, and the asked node marks** | Built |

A keeper now sends a *draft*: the rows, the counts that need no list, and the contracts of which it cannot tell whether they are tokens. Any transfer or
wrapping shows that its contract is one, which settles all NFTs. The asked node probes 64 at a time, walks the token list beside the sorted rows,
remembers the marked rows in place of the section, and writes unlisted rows without serde. Large answers compute on three niced threads, where each
shard had had an ordinary thread of its own. These came as one change, so only their joint gain is known.

| | Before | After |
|---|---|---|
| The giant at a new block: CPU-ms of the asked node | 1,780 and 1,740 | 430 and 350 |
| The same again | 1,770 and 1,600 | 90 and 70 |
| 300 a second beside scans, first 8 s: p99 in ms of all, and of those under 1,000 rows | 997, 921 | 19, 16 |
| The next 8 s. Each phase draws other funds | 129, 95 | 33, 21 |
| All funds at 12 blocks in SQL, 24.9M rows | 35.1 s | 10.8 s |
| 2.9M lines reconciled, after the upload and in all | 2.68 s, 3.16 s | 0.78 s, 1.66 s |

SQL's part also stopped writing each amount as text to parse it back, and summing each fund twice for its counts.

A remembered row is near the mark, at about 190 ns with the socket. **A new one is at 900, and 400 of those are its two probes.** Loading them in batches
overlapped far less than we had assumed. We take it to be misses of the address translation, since nodes run without huge pages, and did not test that.
A giant's statement still probes one contract at a time, and went only from 5.3 to 3.8 µs for each row of its holdings.

## Books

They are now read while they arrive, against the lists of that moment, and read again if the confirmed lists are others. That is the difference between
the last row's two gains. At most two files are read in this way at once, since they have no turn yet.

A sixth of all CPU was then still `memcmp`. Two comparisons on each line were of empty strings, and by our reading its masked load of their dangling
pointers is very slow. Comparing bytes in place took it out of the profile's top, and 6,910 CPU-ms became 6,140.

## The benchmark was part of the figure

It parsed each reply into a tree on a thread of the runtime that timed the others, so a giant's reply delayed the small ones in the client. Both columns
above have that mended. The giant ten times a second still had a median of 4.5 s, down from 8.5, because the client's checks took the stores' cores. Reading
equal replies only once brought it to 42 ms. The nodes' load is unchanged.

## When a giant is the favourite

One draw of the skewed load sent a fifth of all questions to giants, which is 2 GB a second. Their streams took all of the user's memory, and 80% of the small
questions were refused too. A user may now have 24 very large answers under way on a node, and the next is refused before any work. With the giant asked for 400 times at
about 60 a second, 179 were refused. A skewed load of the same user, which overlapped that only in part, lost none of 1,824 and had a p99 of 46 ms.

## A paused store

Every question that met it waited 120 ms, or longer since each hedge under way lengthens the wait. Now a call that was hedged goes on, and its node is
not called while that call stays silent. That needs no timer to forget by: the node's reply ends it. With one of ten stores paused for 4 s:

| p99 in ms, by second | First | Second | Third | Fourth |
|---|---|---|---|---|
| Before | 1,332 | 1,210 | 28 | 49 |
| A call is watched once the other way has won | 247 | 11 | 12 | 7 |
| It is watched from when the other way begins (kept), three runs | 126, 126, 247 | 26, 12, 126 | 25, 16, 25 | 32, 21, 23 |

In the second row a question could wait for one node twice, as keeper and then as holder. The first row also has the dearer rows. Each node still learns for
itself, so the last change shows no clear gain. In the 4 s before the first of its pauses the p99 was 0.9 to 2.3 s. We take that for a draw of cold giants, but did not keep that run's sizes.

## Keepers earn their place

Seven stores have no keepers, and eight do. CPU-ms of the asked node, and of all stores:

| | Without | With |
|---|---|---|
| The giant, first | 1,300, 710 | 450, 1,350 |
| At another block | 710, 140 | 380, 490 |
| A reconciliation | 9,170, 4,140 | 5,560, 6,720 |
| All funds at two blocks in SQL | 12,350, 5,630 | 6,660, 7,360 |

They take 40 to 65% off the node that is the limit, and the total is no higher. With more holders its merge would be wider still. They cost a small
answer one round trip.

## Fewer round trips

These have no gain to show on one machine, and were not measured apart.

- Holdings begin from the node's own view, while that is confirmed and the bound's hash is read. The query log's write cannot overlap, since it records the outcome.
- Nodes keep connections open to every keeper. A wallet's look-up made up to a hundred handshakes on one task.
- A page of movements cut its window by blocks. Chains grow busier, so a fund's first page fell short twice before it read everything. It now cuts by the chain's events.
- The holders of a page's transfers read their blocks' times. From the asked node that would have been sixteen rounds.
