# Owners for the locator's keys

## The problem

A look-up called the writer of each unmerged run. With 18 nodes and 100M events there were 15 runs, and an absent wallet cost 11.6 CPU-ms
where it had cost 2.6. At 100 billion events the 37-bit keys would also give about one false page for each look-up, and the table of pages,
which every asking node cached, would take 195 MB against 64 MiB of cache.

## One call

| Option | Verdict |
|---|---|
| Merge sooner | Not built. It writes the index again during backfill, and leaves a call for each run until then |
| Send keys to owners, who build the runs | Not built. Runs would cover up to 32 times as many blocks. But each range would need its own cover in the ledger, and an owner's crash would lose a part of every worker's keys |
| **Cut each run by key as it is built, and place each shard by its range** | Built. A run is still one commit with one checksum, and the ledger's types are unchanged |

The owners are one of the store's existing sets of three, so no new combination of failures can lose a file. The ledger does not list
owners. A look-up asks whoever has the most of its shards, so a stand-in for a dead owner or a moved file costs at most a further call.

Every shard now has the whole table of pages, so the owner replies with blocks. That costs 0.03 bytes an event at 16 shards. The 640 MiB in which
each worker kept its unmerged runs is gone.

One call still reads a row of each run. So runs are now merged at 256 even during backfill, where it was 2,048. That number was not tuned.

## Wider keys in fewer bytes

Three more bits would have made 5.9 bytes an event. [The first design](locator.md#the-entry) had rejected grouping repeated keys, as it needs a full sort.
It does not: the counting sort is stable, so a busy key's entries already lie together in their bucket, in the order of their pages. An entry
that is less than 256 above the one before takes a flag and a byte, in a loop with no branch.

`cargo run --release -p locator --example run_costs`, with the default profile's keys, on a machine with about twice more work than cores:

| Events | Entries an event | Bytes an event, in 1 and 16 shards | ns an event to deal and to build, with the read-back |
|---|---|---|---|
| 15M | 1.35 | 3.09, 3.12 | 5 to 7, and 12 to 21 |
| 100M, as one run | 1.48 | 3.80, 3.83 | 6 to 7, and 26 to 30 |

The first round of each, which faults its memory in, is left out: at 100M it took 17 and 33 ns. 0.4.0 had 5.34 bytes with a million contracts. These chains have
3,000 and 20,000, which repeat more. With a million contracts and 10M events, all stored bytes fell from 51.5 to 50.1 an event.
We had expected about 5.0 bytes. The times leave out fingerprints, copies and merges, and the old code was not timed beside them.

## With more history and more nodes

One question at a time, soon after a backfill, in one run each on the same busy machine.

| CPU-ms, all cached | 4M events, 3 nodes | 40M, 3 nodes | 10M, 3 nodes | 10M, 12 nodes |
|---|---|---|---|---|
| An absent wallet | 3.0 | 4.4 | 3.6 | 3.2 |
| A transaction | 5.5 | 6.5 | 5.4 | 5.1 |
| A wallet, and the rows of its answer | 7.2; 4.4 | 15.9; 9.0 | 9.4; 6.4 | 10.2; 6.4 |

## What is still weak

- A merge was not timed again. A chain of over about 270M events owes one, and that is outside the times above.
- Balancing the stores may move a shard away from its owners, which adds a call until its run is merged.
- A busy wallet still costs by its transfers. Neither an index sorted by wallet nor kept balances was built.
