# Naming a gap

The caps at the end now bound only what the ledger keeps. [A reader gets the whole list](bugs/gaps-are-abridged.md).

A report that names the wrong event is worse than a vague one, and the source controls all the evidence. So each piece is
held against the one above it before it is used: the checkpoint against the key, headers against the checkpoint, counts
and fingerprints against the header. Where the chain breaks, the report says so and names only blocks. False fingerprints
give "an event is altered" with no position, never a guess.

## Mend or report

Sorting a block's events and dropping exact repeats is safe, because the content hash judges the result. The same judge
would allow more: dropping an event that the counts do not call for, or piecing a block together from two endpoints that
each lack a different event. I left both out. An endpoint that invents events should be seen, and the second needs
every endpoint to be wrong about one block in different ways.

When endpoints differ, the least faulty answer is reported, with ties broken by content. Otherwise the report would
change with the order of asking, and every retry would write to the ledger.

## Retries that write nothing

Leasing a faulty range again costs two ledger entries and 64 blocks each time. One node instead asks for just the
reported blocks, by hash, and takes a lease only if the answer differs from the report.

My first version still wrote. Other nodes probed in turn, in case the first was cut off from the source; each raised a
status problem and withdrew it 5 s later, and the simulation's trace was full of those entries. Now a fault that is listed
as a gap raises no problem when probed, and others stand in only for a node that reports problems of its own. Faults in
headers still do raise one, so those cost an entry every few seconds.

On a three-node cluster, in three tries at the tip, a withheld event was listed within 0.03 s of its block's being seen,
and cleared 0.19, 0.44 and 0.59 s after its release.

## A source that is wrong everywhere

Exact reports on 11B events would be the ledger's whole state. Past 20,000 open reports, a faulty range gets one line and
is examined later. The lowest is always exact, since it is the one that W waits for. Lanes check the limit against their
own views, so each can overshoot it by one commit.

My first test of this passed without reaching the limit: its 640 blocks could make only about 11,000 reports.
