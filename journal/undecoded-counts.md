# Undecoded counts and decoder versions

*Partly reversed: with [imports-and-recounts](imports-and-recounts.md), an ABI no longer rewrites the index or pauses holdings, and folds are audited.*

**Problem.** Answers say how many undecoded events touch their wallets and tokens, and certificates attest it. The index
counted them with whichever ABIs were active when a file was made. That had been judged safe, as a warning that stays too
long. It was worse: a rebuilt file, a compaction or a scan counted again with newer ABIs, so one block and one pair of
versions gave different answers. The outside checker saw a row's mark vanish within 20 seconds. The model test had not,
because it never added an ABI and never compared the counts.

## Options

Only the last was built.

- *Count under the founding version for ever.* Stable and free, but the answer would name one version and count by
  another, and would disagree with the table `undecoded`.
- *Tag each posting with the version that explains it,* so that one file serves a range of versions. Old versions would
  stay fast. It needs a wider posting, sums by tag, and the first version that decodes each event, which the segment reader
  does not give. Nor would it end the pause at a takeover, unless the takeover waited for the index, which gates nothing.
- *A file names one decoder version, and answers for no other* (`75d999d`). The planner passes over the rest, so what it
  lacks is scanned under the version asked for, as for a fund that no file has. The scheduler treats a file of an older
  version as it does a lost one. It adds no kind of file or job, and nothing to ingest or to a look-up.

## What it costs

After a takeover the whole index is written again, and questions about history wait for it or get `not_ready`. On three
nodes with 50M events, the new version took over about 2.6 s after `abi add`, and the question asked at that moment was
answered 1.8 s later. With 100M events it was 2.7 s and 3.8 s. That ABI explained no event, which saves the recount
nothing. An older version is scanned, once by each node that is asked.

Two faults of that pause were found by reading the code afterwards. A waiting question took only a changed fold for
progress, but every segment's file is written before the first fold, so on a long chain all questions would have given up
and started scans beside the recount. And questions queued without a time limit for the list of contracts with undecoded
events.

The model test now adds ABIs among its other disturbances, asks under old and new versions, and compares every count and
mark, of all four kinds of answer, with a pass of that version's decoder over the raw blocks.

## A file under the wrong version

A later reading found that the rule could be broken where files are made. Backfill chose its decoders when a range's first
blocks arrived, and named the version that was active when the range was sealed. If an ABI took over in between, the file
had the old version's counts under the new one's name. The scheduler saw nothing to redo, and folds summed it. Balances were
right, but counts and marks were too high for good. 0.1.0 has the same lines.

The model test feeds the index by hand, so it never ran that code, and the audit compared only balances. The version now
travels with the transfers, and the audit counts again. Counting again at every commit was left out, since it would run the
same function twice on the path of the main figure.

## Discarding what was made from it

At first the audit rewrote such a segment and left its folds, so answers stayed wrong and the next check was clean. Now it
submits `DiscardIndex` before the rewrite: a crash before the command leaves the bad file for the next audit, and one after
leaves only holes, which the scheduler fills as it does any others. Dropping folds at every rewrite would have needed no new
command, but compaction would then fold history again and again, and old logs would replay differently.

Three caches hold sums under no file's name: opening balances, emitters and long scans. Their keys now have the edition, and
a call to a keeper names the caller's, so a keeper that is behind waits or refuses. The counter is the last field of the
state, and a snapshot that ends before it has edition 0.

If the events or outcomes fail instead, the order is the reverse, or the index would be made again from unsound events. A
crash between those two steps leaves the folds, though in that case none is known to be wrong. Folds are still not audited,
so a bad file that compaction replaced before any audit is never found.

## Clusters that 0.1.0 left wrong

An upgraded cluster kept its wrong counts until someone ran `check`, and for good if compaction had replaced the bad file.

| Option | Why not |
|---|---|
| A mark in each file's ledger entry | It changes the form of `Segment` and `Fold`, so old logs and snapshots need a second set of types |
| A format number in the file | The planner and the scheduler see only the ledger |
| Discarding when an old snapshot is loaded | Members have different snapshots, and some have none, so their states would part |
| A command that a node sends once | It needs its own retries, and an order against the node's other work |

What was built is the last option inside the registration that every node already sends first. `Register` moved to a new
place among the commands, and the old place replays as it did. The first new one sets a flag in the state. If any decoder has
taken over, it also drops the whole index, ends its jobs and starts an edition, which takes care of caches and of keepers that
are behind. That is one log entry after all of 0.1.0's, so a crash cannot halve it, and the rebuilding is the ordinary filling
of holes. A confirmed read waits for the flag, since it could otherwise overtake the registration. A backup has no index, so
a restore needs nothing.

The state does not say which ABIs came with `init`, so the version number does not show a takeover. The segments do: a
mislabelled one has the older version's outcomes, and 0.1.0's rewrites keep those. They drop a version only if it fails the
anti-join, and the bad segment's events had passed it. A cluster that added an ABI outside a backfill is rebuilt needlessly,
at the cost of one more takeover.

`0.1.0-miscounted` among the stored archives was written by the released code, behind a proxy that held back the end of a
range until an ABI had taken over. Compaction then replaced the file. Two funds had 46 and 347 undecoded events where 20 and
105 are right, and `check` was clean. A first try with a range of 38 kB came out right: decoders are chosen after 1 MiB.
