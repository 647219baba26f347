# One query and a node's memory

*Partly reversed: [admission](admission.md) gives each user a share of the pool, and [distributed-joins](distributed-joins.md) cuts large joins into parts that fit.*

## The problem

DataFusion charges a pool for hash tables and sort buffers, but not for the batches between steps. A batch has 8,192 rows
of any width. A join that copies one value of a megabyte into each of them asks for 8 GB at once, and in Rust a failed
allocation ends the process. Reading the code also turned up a plainer hole: a wide query ran its scalar subqueries first, and
kept all their rows to see whether there was just one.

## Options

- **A process for each query** would close every hole, but a query needs the node's view, store and connections.
- **A counting allocator** sees every byte, but cannot refuse one without ending the process.
- **Watching the resident size** acts too late for one large batch, and cannot tell whose fault it is.
- **A limit on the width of a row** is simple, but would refuse one real event with large data in a join of three rows.

None of these was built. Instead, each step that can copy a value has a fence below it, which measures the rows as they arrive
and reserves the most that the step could build from them. For a join that is the lesser of a batch of the widest rows and all
pairs of the rows seen so far, so small joins stay free. Computed text has no such step, so a plan's text columns share
512 MiB a batch.

This is a list of the known ways, and not a proof. A window over a long computed value is measured only by its input.

## Sorts that did not spill

Seventeen heavy queries ran on 30M events, with the pool at 4 GiB and then at 1 GiB, which is like four times the events. At
1 GiB two sorts failed within a second, though sorts can spill. The pool was first come, first served, and sorts took all of it
before they spilled, leaving none for the steps that cannot. DataFusion's fair pool was read and not tried: it also lets
spilling steps take everything between them, and it divides by steps that hold nothing. Now a large sort or aggregate
spills once half of the pool is taken.

| With 1 GiB | Before | After |
|---|---|---|
| Number 13.5M transfers in order of amount | `limit` | 5.8 s, 1.1 GB resident |
| A running sum for each wallet and token | `limit` | 16 s, 1.0 GB |
| 29M distinct rows | 56 CPU-seconds, 1.9 GB | 56 CPU-seconds, 1.1 GB |
| Sums for 7M pairs of wallet and token | 13.7 CPU-seconds | 17.0 CPU-seconds |

Joins still do not spill. One of all events with themselves gets `limit` in about a second. The largest resident size seen in these
runs was 2.3 times the pool, since freed memory is kept for a while and a growing table is briefly there twice.

## An aggregate that spilled, and then failed

The test of spilling failed once on a busy machine. An aggregate merges its spilled files and totals them under the name that
it had while it could spill, so the pool held both to its half. The merge took all of that half, and the totals, which needed
1.8 MB, were refused. A step was always allowed a 64th of the pool, but of the test's 96 MiB that was less than one batch. With a third
more rows it failed in 17 runs of 18. A step may now always have 8 MiB, and none of 48 runs failed.

A node's pool is at least 1 GiB, where the same could happen only for groups of about 2 KB each. That remains: the pool
cannot tell an aggregate's two phases apart.

The same trace showed a sort's merge taking 95 of the 96 MiB, since DataFusion by default opens as many files as it can get memory
for. It now opens 16 at once. What that costs a sort of more files was not measured.
