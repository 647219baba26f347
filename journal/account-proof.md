# Proving the index by account

## Problem

The locator may name too many pages at no harm. The index by account holds amounts, so one wrong leg is a wrong certified answer.

The ledger lists a run only if it adds up to its segments' fingerprints. That leaves four ways to a wrong answer:

- Sealing measures wrongly, and the run agrees with it.
- A writer's read-back is wrong, or a reader differs from it.
- The facts about emitters are in no fingerprint, because a worker leaves out those that it has seen earlier.
- Funds' stored sums outlive the run that they were made from.

## Checking every leg

| Option | Cost | Verdict |
|---|---|---|
| Look up each of a segment's accounts | A read for each account in each segment. A run is sorted by account, so this is quadratic once runs are merged | Only for a sample |
| Compare a whole run's read-back with the sum of its segments' fingerprints | One pass for the whole cluster | Not built. A run may cover part of a segment, a failure names no blocks, and runs are merged while `check` goes on, so the caller would have to hold one view and its files throughout |
| Each worker reads each run once, and keeps a fingerprint for each segment | One pass for each worker, and 32 bytes for each segment | Chosen. The locator's full audit works so too |

These were compared on paper, and not timed. The choice has a price: with 20 workers the index is read 20 times, which is more than
the events once. If that matters, give each shard to one of its holders, and have it return the sums by segment.

The survey cuts a run where segments ended when it began. Compaction only joins them, so later segments are sums of its parts. A restore
may cut one, and the survey then begins again.

## Checking the facts

The first plan was to ask `Reader::emitted`, as a question does. That is too weak for `check`. A node that follows the tip learns its
facts from the events, before any run has them. Its table is then right while the run is wrong, and the next node to start believes
the run. So `check` searches the runs' own lists, and asks the table only where earlier blocks have no run. The background audit
asks the table, since reading every list for each segment would cost more than the segment.

The audit works the facts out event by event, and does not call `emitters::facts`, which made them.

## Checking the sums

A call names a region, and not a file. The tip's files are merged all the time, so a named file could be gone when its turn came,
and its wrong sums would live on unchecked in the merge.

Sums are compared with the index, which is compared with the events. The test makes them from a wrong run, drops that as if it were
lost, and has it built again. Only the sums are then wrong.

## The simulation

The index's upkeep runs in every node of ingest's simulation. Each run that the ledger lists is read back and compared with the
canonical chain, leg by leg. Two things broke the rule that one seed gives one trace:

| Cause | Fix |
|---|---|
| Virtual time runs on while another thread builds a run, and `select!` draws a random number | `Config::computes_in_place`, and `biased` |
| The process keeps files' directories by their hashes, so a seed's second run made fewer reads, and rolled the dice less often | Each simulated world has its own hashes |

The first mutation for orphans survived 120 seeds. It removed the check of a batch's last hash and the ledger's comparison, but a worker
also drops a batch that differs from its segments' fingerprints. The mutation now removes all three.

Reads and funds' sums are not in the simulation, since they call other nodes. The scenarios and the holdings' model tests have those.

## The scenarios

Only the scenarios with the Python checker asked about a wallet in no fund, or a new fund, and its imports have at most eight rows.
So no fault met a fund whose stored sums were being built. Every other scenario now asks about such wallets, and imports copies of the
median and the largest fund while its faults last. A copy has a known fund's rows, so the oracle needs no history of imports.

## The independent test

A tester who had not written the index compared a release build of 358d4ba7, with the bug fixes of that day, against 0.6.0 and an oracle of their own over JSON-RPC. **No answer differed, of about 3,000.** The chains had 2M to 10M events, with made-up events of every form,
funds of 1 to 3,800 rows, a wallet with 640 stakes, and one in 150 funds. Warnings' counts were compared with 0.6.0 only.

It covered new and replaced funds, new ABIs and earlier decoders, kills and pauses during backfill, a wiped store, flipped bits, forks at a live tip, upgrades with kills and no source, and restores.
It did not cover disputes, discards by an audit, echoes, packages, more than five nodes or separate roles, and did not confirm that a kill landed inside a large merge.
