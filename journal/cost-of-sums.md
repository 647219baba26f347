# What a sum costs, against DuckDB

*[Sums on a page's own encodings](encoded-aggregates.md) has replaced the groups by a page's entries, and has later figures.*

## The problem

Sums by day and by token were to take no more CPU than DuckDB takes on its own table in memory, and the other sums at most twice as much.
0.4.0 took 1.8 to 8.1 times as much. It read every event's words to reach the amounts, hashed 20 bytes for each row to find its token, and
copied each shuffled row several times.

**The first target is missed:** by day takes 1.8 to 2.4 times DuckDB's CPU, and by token 1.6. The second is met but for the plain total, at 2.6 to 3.9.

## Measurements

CPU-milliseconds of three nodes, the median of five runs that alternate with DuckDB's. The chain has 20M events, 9.0M transfers, 200M accounts and a million
contracts. Everything ran on four cores of a 32-core machine whose load was 30 to 200, with the SQL threads at normal priority. The builds ran one after another,
and the range of DuckDB's own medians shows the noise. The nodes' idle work, 80 to 120 ms a second, is included. Files are on a disk unless a column says tmpfs.

| | 0.4.0, tmpfs | A, tmpfs | 0.4.0 | A | B, no IDs | B | C | DuckDB |
|---|---|---|---|---|---|---|---|---|
| Total | 1,197 | 845 | 636 | 452 | 237 | 222 | 249 | 64 to 98 |
| By day | 1,449 | 1,060 | 963 | 727 | 428 | 424 | 348 | 144 to 223 |
| By token | 2,064 | 1,575 | 1,423 | 1,346 | 1,180 | 904 | 841 | 393 to 632 |
| By recipient | 3,692 | 3,159 | 3,841 | 3,112 | 2,074 | 2,222 | 1,751 | 1,068 to 1,217 |
| The hundredth token's holders | 963 | 1,568 | 799 | 800 | 317 | 278 | 273 | 282 to 377 |
| The busiest token's holders | 1,650 | 3,414 | 1,425 | 2,748 | 1,459 | 1,282 | 1,317 | 723 to 813 |
| By token and month, which the benchmark lacks | 2,044 | 2,249 | 1,929 | 1,805 | 1,807 | 1,515 | 1,527 | 755 to 1,075 |
| Events by contract, likewise | 2,256 | 2,968 | 1,775 | 2,515 | 1,792 | 1,408 | 1,623 | 1,181 to 1,592 |

- **A** has segment format 3, shuffles of packed rows, and a first try at the loop that adds. The store still checked 64 KiB at a time.
- **B** adds checks of 4 KiB, vector code for a page's outline, contract IDs, groups by a page's entries and by runs, transfers' columns built without
  asking each row's shape, small rounds of partial groups, and four times the memory before a shuffle spills.
- **C** adds a batch of one group at once, four times as many ranges of hashes, and a second try at the loop that writes amounts. Its segments had **no contract IDs**.

IDs alone take a sum by token from 1,180 to 904 ms, in one pair of runs. A build took five minutes, so the other changes were not timed one by one. These shares of the profiles, in ns for each transfer, are the nearest to that.

| Step | A | B |
|---|---|---|
| Amounts into a batch | 9.4 | 4.9 |
| Adding them | 5.9 | 3.7 |
| Copying, zeroing and hashing for a total | 15 | 4.5 |
| Finding a token's group in the hash table | 26, on tmpfs | 7.6, and about 11 for the array of IDs and new addresses |

## What was chosen

**Groups by a page's entries.** DataFusion's plans fix each column's type, and a dictionary type would reach every function that knows an address. So the plan keeps plain
addresses, and only as it starts does an aggregate that stands directly on a scan ask for the page's own dictionary. Every contract is still numbered by its address the
first time, since one page may have its ID and another its address.

**Groups by runs.** The first try looked for equal keys after they had been computed. That still computed and packed a day for each row. Now the runs are found in the key's one input
column, and the expression sees one row of each.

**Rows as bytes.** A frame in Arrow's format needs a header, so buckets shared frames, and the reader hashed each row again to drop the others'. Packed rows need no header. Rows of one
fixed width were not built: a partial sum can have 40 bytes, and usually has 9.

**Small rounds.** Recipients repeat about 1.3 times, so a large partial table costs cache misses and saves little. Passing rows straight on would send all rows of a busy wallet to one part. A table of
6,000 groups still merges those.

## Wrong guesses

- **tmpfs is no neutral place to measure.** Reads there did not take the store's path for cached bytes, and each went to another thread. A total cost 845 ms there and 452 on a disk.
- **An `Option` of 128 bits is not free.** Both loops over amounts passed one, and the compiler put it through memory, or stored it in six pieces.
- **Format 3 did not make the busiest token's holders cheaper.** They have rows in every page, and so still read most of its addresses.

## What is left

A total in B is 25 ns a transfer, against DuckDB's 10. About 6.5 are the kernel and BLAKE3, which DuckDB does not pay. About 9 turn amounts into sortable bytes and back. A scan
that gave a sum 128-bit integers directly might save 7 of those. The rest is work for each page of 1,850 rows, spread over many functions and allocations.

A sum by day also reads each page's transaction counts to find its blocks, and builds a block and a time for each row. A page that lies within one day needs neither.
A sum by token waits for memory: each part has its own table, with a group's count and sum in separate arrays.
