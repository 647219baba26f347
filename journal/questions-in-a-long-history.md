# Questions in a long history

## The problem

Before runs at 11 billion events and more, we read each question's path for costs that grow with history. None walks all segments. But items never net out, so a fund
can have tens of millions of rows. And a backfill leaves hundreds of the locator's runs, of which every look-up reads a row each.

The second showed at 11 billion events. The merge took 4.5 minutes. Meanwhile a transaction's median was 51 ms, and only 220 wallets a second were answered. Afterwards the medians were 29 ms
for a transaction and 36 for a wallet, with round trips of 2 to 4 ms.

## Funds of millions of items

A shard now also says whether it has items. Since it is part of every call and of every cache's key, that one flag gives holdings without items. A file's holder reads a large section once, drops the items and
remembers the rest. A second section without items would save that read, but would change the format and need an audit of its own.

At 20M events the largest fund took 182 CPU-ms for 42,571 rows, and 66 for the 3,199 that are no items. That is one run of a debug build on a busy machine. A release build took about 1 µs a row, and no function had over 7% of it.

These guards come from reading, and have not met such a fund in a test of their own:

- A node works on eight shards of such funds at once, and on three for one answer.
- An answer that would take over half of a cache is not remembered.
- What needs all rows at once, such as a certificate, is refused if they pass a user's memory. They are one allocation, which the backstop cannot stop.

## Changes whose gain is not measured

| Change | Why | Its cost |
|---|---|---|
| After backfill, 128 runs or more are merged without rests | A node rested twice as long as it worked, while each look-up read hundreds of rows | Three times the merge's load on disks and links, for a third of the time |
| A probe of over 1,024 rows gets a background thread | A new fund's could hold an async thread for a second, and send no pulse | A change of threads |
| Rollups run in the background | Only patches did | They share the cores evenly with backfill |
| Pages that only the archive has get slots of their own | They kept local pages waiting | Up to 128 more threads |
| Four times the open files and the memory for directories | At 11 billion events a node has thousands of files, and kept 312 open | Up to 192 MiB |

We tried to time the slots with `harness cold`, 100 ms from the bucket. Wallets' medians were 3.7 s without them and 4.4 s with them. Those were debug builds on overloaded cores, where the earlier release
build took 0.45 s, so the runs measured CPU, and show no gain.

## Wrong guesses

We suspected that the slow first second after a backfill was the only one in which the benchmark's wallets were new. It is not: at 30M events the oracle has 30,446 of them, and that second asks about 1,000. It does touch
nearly every page for the first time, and backfill writes past the page cache. That is now our suspect, and is not confirmed.

A profile of the mixed load on 15 nodes had no function of ours above about 1%. So [a wallet's CPU](cost-of-a-wallet.md) is unchanged.
