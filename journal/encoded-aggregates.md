# Sums on a page's own encodings

## The problem

After [the first round](cost-of-sums.md), sums by day and by token took 1.65 times DuckDB's CPU on an idle machine, and were to take no more than it.
In a total's profile, a third went to turning amounts into sortable bytes and back. A sum by day built a block and a time for each row. A sum by token
waited for memory, and each of its parts shuffled the same contracts again.

**By day is now a little under DuckDB's CPU. By token is not, at 1.1 to 1.2 times.** The aims of 0.5, and of 1 for the other sums, are missed.

## Measurements

CPU-milliseconds of three nodes, with the ratio to DuckDB's in the same run. Each is the median of seven, on 20M events with 9M transfers, 200M accounts and a
million contracts. Everything ran on four cores of a machine whose load was 70 to 270, and the nodes' idle work of 80 to 110 ms a second is included. The later
builds were incremental, and the first was not. Every answer equalled DuckDB's exact one.

| | Before | All but the last trims | Final, at a higher load | Final, another seed |
|---|---|---|---|---|
| Total | 201; 2.92 | 115; 1.49 | 185; 1.87 | 179; 1.80 |
| By day | 342; 2.08 | 162; 1.18 | 220; 0.90 | 209; 0.88 |
| By token | 668; 1.71 | 462; 1.09 | 715; 1.09 | 758; 1.21 |
| By recipient | 1,793; 2.05 | 1,499; 1.71 | 2,249; 1.49 | 2,387; 1.65 |
| The hundredth token's holders | 247; 0.98 | 238; 0.89 | 357; 0.97 | 389; 0.91 |
| The busiest token's holders | 1,093; 1.80 | 951; 1.67 | 1,484; 1.54 | 1,565; 1.61 |

The machine's speed changed by a factor of two within minutes, so only the first change has a gain of its own. With encoded columns and the new hash table alone,
a total went from 212 to 103 ms, by day from 351 to 185, by token from 857 to 636 and by recipient from 2,222 to 1,816, in runs a quarter of an hour apart.

## What was chosen

**Encoded columns beside the batch.** The first phase of an aggregate takes runs of blocks, contract IDs and 128-bit amounts as plain Rust lists. Arrow's
`BinaryView` would have held a 12-byte amount just right, but without `unsafe` each array is validated, and nested types cost allocations for every page. Beside the batch, a
column can also be encoded for one use and plain for another. One amount in 3,000 has over 96 bits, so about every other page has one. That rules out
choosing a width for each page.

**Sixteen bytes for a group.** A sum of 112 bits stands above a count of 16, so a row is one addition. A full count and any wide amount go to a 320-bit total apart.

**Keys for each block, first.** A key of blocks and times is worked out for all of a segment's blocks before any page is read. A page in which it does not change needs neither
its transaction counts nor the bytes between those and the amounts. `100 / (block - 5)` fails for a block that may have no row. Then each block is a run.

**No merging of a contract's ID with its address.** A first phase may give one contract twice, since the last phase merges them. So a listed contract is never hashed.

**One set of groups for each node.** Parts leave their groups by contract with their task, which merges them by ID. Fewer, larger parts would have saved the
same CPU, at the price of a longer wait.

**A table with no branch for new keys.** It has buckets of six tags. Probing all rows in step would have been simpler, but numbers keys in an order that depends on the seed.

**Shuffles sort each batch first.** Writing rows to 2,048 frames by turns took 9% of a sum by recipient. Sorting in the cache and then merging takes about 5%.

## Wrong guesses

- **The new table gained little by itself.** It kept its 16% of a sum by recipient. Its time is in loads from memory, and not in branches.
- **Decoding a shuffle column by column gained nothing** that the profile shows: 4.5% against 4.7%.
- **Masking an amount as sixteen bytes** was to use the vector unit. It took the loop from 7% of a total to 30%. An `i128` mask stayed.
- **Smaller batches do not keep the groups in the cache.** With 1,024 to 8,192 rows and reads of 32 to 128 KiB, in turn on one cluster, by token took 608 to 664 ms and by day 223 to 229.
  A total was cheapest with the largest: 214 against 262.

## What is left

Copying a page from the kernel and checking its hash are 40 to 45% of a total or a sum by day. DuckDB pays neither. In a sum by token, 24% is
three look-ups that miss the cache: a contract's place, its total, and the table of those without an ID. A young cluster has many of the last.
A sum by recipient spends a fifth in the network, and has no other large part.

## Movements and whole events

A movement is found by its block and amount. That read and unpacked the whole page, with its cells in earlier pages. It now reads the narrow columns, then the block's numbers, and then only the events
that have the amount: 53 KB. Topics of whole events were picked by a branch on each row's shape, and now have a loop for each kind of place.

| At 3M events, on the same busy machine | 0.4.0 | Before | 0.4.0, another seed | Now |
|---|---|---|---|---|
| Every fund's movements, CPU-s | 10.9 | 16.2 | 14.1, 14.0 | 11.6, 11.8, with 29% more rows for items |
| A total over every column of `events`, CPU-ms | 1,188 | 1,216 | 1,263 | 1,209 |
| A wallet's page of about ten movements, ms | | | 15.7, 17.6 | 12.7, 15.6 |

The last row also has the gains of cheaper look-ups. The first try compared each of a block's numbers with the wanted amounts, which took 15%. A test of the last byte now comes first.
