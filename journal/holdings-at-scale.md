# Holdings in a large cluster

*The index that this describes was replaced by [the index by account](index-by-account.md).*

*Partly reversed: the [locator](locator.md) ended a new fund's scan of history, and [imports-and-recounts](imports-and-recounts.md) the pause for a new ABI.*

**Problem.** On about 100 machines, 4 to 10% of holdings questions failed during backfill, and all funds' answers came 8 to
22 s after W ([many-machines](many-machines.md)). In that time the five nodes that took the questions were fully busy and
the others idle. One machine had never shown it: with three nodes, every file is local.

## The stand-in

One machine, shared with other work. Five members took the questions, and 24 or 40 further processes with the worker and
store roles were pinned to six cores. The chain had 13.2M events, most of them transfers of the funds' wallets, and a
private build cut it into 1,100 ranges. So it had the full chain's 1,200 funds, its 800,000 balances and a giant of 17,872
tokens, with three levels of folds in place of four. The oracle checked every answer. Loopback bytes are nearly free and
no delay could be added, so the figures to trust are bytes and CPU. Each is one run.

Undisturbed, 0.1.0 answered all funds 0.5 s after W here, which showed nothing. Stopping two workers for 7 s did:

| | After W: seconds | MB moved | CPU-s of the five | Questions during backfill: p50, p99 |
|---|---|---|---|---|
| 0.1.0 | 4.7 | 5,309 | 19.6 | 6, 379 ms |
| Now | 0.6 | 227 | 1.5 | 9, 250 ms |

One harness timed both, and the second row also has the changes made meanwhile to the store and to TLS. A quarter of
these short runs lay between the pause and the moment that the nodes were listed as down, so their p99 is the cost of
going round a silent node.

## Folding lagged, by design

Folds were cut only below W. A paused worker holds W for 5 s, while 150 segments a second arrive above it. When W jumped,
a question had to read a thousand segments' files, twice each, and every question queued behind the one that was reading
their lists of undecoded events. On top of that, a node finished one batch of jobs before it looked for the next, rested up
to 2 s between looks, and cut no fold of a level past the first missing one below.

Settled segments never change, whether or not W has reached them, so the ledger now takes a fold of any settled run. The
difficulty is where to cut while the run has holes. Taking any eight stored neighbours makes nodes with different views
race for overlapping folds, and leaves short folds between them, and so more levels. Instead, ranges that are leased or
pending count as segments, and folds yet to be made count as folds. Every node then finds the same cuts in any order of
arrival, and a late range holds up one fold on each level.

## Who sums

Four ways, switched in one build, with 40 stores. The load is 300 questions a second for 8 s at 1,000 blocks, then the
giant alone, then a reconciliation. The bytes include the clients' own traffic.

| Files are read by | Summed by | Load: MB | CPU-s of the five | All funds after W: MB | CPU-s of the five | Seconds |
|---|---|---|---|---|---|---|
| 64 KiB windows, as in 0.1.0 | The node asked | 1,599 | 8.6 | 755 | 2.8 | 0.55 |
| Windows | A keeper | 1,470 | 5.1 | 1,221 | 1.5 | 1.16 |
| Their holders | The node asked | 382 | 7.1 | 302 | 2.2 | 0.50 |
| Their holders | A keeper | 369 | 4.9 | 284 | 1.5 | 0.89 |

Holders cut the bytes. A window is 96 KiB with its directory and two round trips, for a section that is usually a few
hundred bytes, and a net sum has one posting for a token where a fold has two or more. Keepers move what is left off the five. They lose on
the clock here, since all 40 share six cores and each must first connect to every holder. They were kept because that cost
is spread over the cluster, while the five have ten cores and five links whatever its size. With fewer than eight stores
beside the members, the third way is used. The second was only ever a switch in that build.

Two more were dropped on paper:

- *Stored balances from block 0.* One for every 64 segments would be some 30 MB each, copied three times, 2.3 times a second,
  and each waits for the last. One for every 512 saves only the files that a keeper's remembered balances save.
- *Subtracting from the next border*, which halves the files. A fold has merged what takes effect within it, so a wallet
  that joins between the block and that border cannot be taken out again.

## Going round a silent node

The first version asked elsewhere after a fixed time. A giant's cold look-up fills a link for longer than any useful
limit, and would then be sent twice. Calls now go by silence: a node that is working says so every 40 ms. The fallback
was first a plain read from the store, which tried the same silent node again for 100 ms; asking the next holder took the
p99 above from 369 ms to 250 and 269.

## What the profile found that we had not looked for

- A third of all CPU after W was P-384. The code put X25519 first, but the server picks by a ranking of its own, so every
  handshake was retried with the slow curve. It mattered only once every store began to call every other.
- A 40,000-wallet fund took 6 to 9 s on a chain of 60 segments, and moved 1.5 GB. Some mirrors got the import 6 s late,
  refused to scan for a fund that they did not know, and the callers fetched whole segments. A holder now waits for its view.
  With the import on time, it took 0.9 s and 33 MB.
- On small segments, a third of that fund's scan was building hash sets of its wallets, for every segment anew.
- Undecoded events were counted by contract for each fund, though answers give only the total.

## A wrong statement, found by reading

Holders' net sums brought a bug that the model test missed. A long scan remembers the sum of its whole span, under a key
that does not say how much detail it has. That was sound while every sum kept its kinds apart. Now a balance could leave one
with net replies in it, and a statement of the same span on that node then took those for its flows: in the test that
showed it, an inflow of -3,181,470,111 and no outflow, in place of 3,083,241,021 and 6,264,711,132. The line still footed. A
fold of that span would have recalled the same sum, and stored it.

It needed more than 16 segments to scan, files on other nodes for the rest, and the same span twice. A long scan now asks
its holders for full sums. Adding the detail to the key would have been as safe, but would scan again for the statement.

The model test had drawn each period's start at random, so it almost never had the span of a balance. Its files had also all
been on the same three nodes, and its nodes had shared one view. We first added a layout that scatters the files and has most
nodes see the ledger up to 600 ms late, and started a quarter of the periods at block 0. With the bug put back, 40 seeds of that
passed, probably because the node that remembers was seldom the one asked. The test now asks each node for a replaced
definition's statement from block 0, and in the first layout that found the bug in 3 of 15 seeds. Both layouts were kept.

## Questions that outlive their view

The model had always asked in the ledger's newest view, while a real question keeps one for up to seconds. Reading with that
in mind found two faults, and a third was known. None changed an amount in any test.

| Fault | Now |
|---|---|
| A node's list of emitters could pass a provisional question's W, on the branch that had replaced the question's. The answer got that branch's marks | The list counts only below the question's own W |
| A question that waited for patches moved to any newer view that had its last block, though there might be a hole below. It was then refused | It moves only if that block links to W |
| The list is read on to W, so unreadable blocks above a question's bound refused it | After a failure, the question reads just what it needs |

Reading only as far as asked would have been simpler than the last, but a question could still join a longer read that fails.

The random trials now also ask in earlier views, let backfill overtake a doomed tip, revert funds, take stores down, and store
segments with no file of the index or an outdated one. No test had cut a fold into several files, which took 32 MiB, so that
size now follows the node's memory. Three tests that count reads could have failed on a machine that kept a node silent for
120 ms, so the silences became settings.

## On the full chain

A rehearsal at `681d5ce`, on 86 nodes with 352 cores and all faults, had every fund right 1.0 s after W. No question failed
during backfill. Split by kind, its record showed what was still slow:

| During backfill, ms | p50, in five stretches of 15 s |
|---|---|
| W alone, which is one confirmed read of the ledger | 53 to 92 |
| Holdings at a random block | 82 to 146 |
| Holdings at W | 197 to 327 |

A question at W needs the newest emitters of undecoded events, and both its node and the keeper of that list extended it
one turn at a time. So by our reading it waited for up to two turns at each. Extensions now start at once, each from where
the last one will end, and only their results are applied in order.

## A new fund

That rehearsal answered for a new fund of 66 wallets after 5.1 s, and for one of 40,000 after 13.3 s. On one machine,
with cold full-size segments, each segment costs:

| Wallets | CPU | Read from disk | With the kernel's read-ahead off |
|---|---|---|---|
| 66 | 9 ms | 8.7 MB | 7.4 MB |
| 40,000 | 55 ms | 23 to 25 MB | 21 MB |

At 260 segments a node, both times work out at 430 to 500 MB/s from each disk, and the CPU explains only a part. So we take
the disks to be the limit. Sixty-six wallets touch over half of a segment's address dictionary, and all of its address
column. Only an index by wallet would avoid that, and [holdings-index](holdings-index.md) has its price. The time falls
with the number of nodes, and the aim of 2 s would take over 200.

## Left undone

Holdings still pause while a new decoder version is counted: 3.0 s on the stand-in, where 0.1.0 took 5.0. It has not been
timed on the full chain. Only the counts of undecoded events differ, but an answer must have them. Neither of two ways out
was built:

- Files that serve two versions, and a takeover that waits for them. That changes the ledger's stored state.
- Rewriting the segments' own files before the takeover, and the folds after it. Until then every look-up would scan up to
  eight segments, which at 300 a second may be worse than the pause.
