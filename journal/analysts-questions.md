# What analysts' questions cost, and making them cheaper

**Problem.** Grouped sums and top holders took 4.7 and 6 times DuckDB's CPU, and a wallet's last transfers 152 ms on the full chain. Nothing
timed the questions that people ask. So [a benchmark of 33](../benchmarks/questions/README.md) came first, and its worst lines chose the work.

Unless it says otherwise, a figure is the CPU-milliseconds of three nodes on one 8-core virtual machine, with 44M events of the full population, as the
median of three to five runs. The host was shared: one build's figures varied by up to a quarter, so smaller differences mean little. The changes were built in three
batches. Where one change's gain is given, it is from a question that the batch's others hardly touch, or from its share of a profile.

## Result

| | At 6c22f93 | After | DuckDB's own table | Ratio, in two runs |
|---|---|---|---|---|
| Sum by token | 3,957 | 2,888 | 1,231 | 2.2, 2.4 |
| Top holders of the busiest token | 5,005 | 2,510 | 1,544 | 1.6, 1.6 |
| Of the hundredth | 3,180 | 1,512 | 791 | 1.9, 1.9 |
| Sum by recipient, for a quarter | 12,126 | 7,726 | 2,686 | **2.7, 2.9** |
| Sum by day | 6,802 | 1,655 | 368 | **4.7, 4.5** |
| One sum of all amounts | 1,451 | 1,257 | 183 | **7.4, 6.9** |

The middle column also has the staged execution of wide queries, which came meanwhile.

## What the benchmark found first

Two of the worst lines were not about scanning at all.

| Finding | Change | Before | After |
|---|---|---|---|
| `'0x...' in (sender, recipient)` was not known as a filter, and read every page | It is located | 3,195 | 14 |
| `funds` was built whole for each of a join's trial plans | A filter on the name lists that fund alone | A fund's recount took 287 ms | 39 ms |
| Each trial plan also listed every segment. With 22,000 thin ones: | A long list is made when it is read, and its size guessed from 64 samples | 152 ms | 76 ms |

## Scans and groups

| Change | Its gain |
|---|---|
| A cached page is read, checked and unpacked on the scan's own thread. Reads had gone to the node's runtime, 16 pages at a time, and come back to another core | The busiest token's largest transfers: 2,462 to 1,813 |
| `date_trunc`, `extract` and `to_char` run once for each run of equal times. DataFusion's `date_trunc` was over half of the profile | Most of the sum by day: 6,802 to 1,988 |
| A `UNION ALL` of one scan reads it once. The scan repeats each batch with a number, and a `CASE` picks the branch, so no new step has to be shipped | Most of the top holders: 3,180 to 1,091 |
| Short keys are packed into words, and numbered by a table of our own. DataFusion's accumulators stay, and so does its step for what must spill | Hashing and comparing, in the sum by token: about 1,000 to 550 |
| A total is 128 bits until it overflows, so 32 bytes and not 80, and is fetched ahead | Adding: about 510 to 400, and then 220 |
| Amounts are copied from their stored bytes, not padded and trimmed again | One sum: 1,501, 1,415, 1,362 against 1,212, 1,304, 1,238, in alternating runs |
| A row's block is found without listing the page's transactions | Not told from the noise. Positions were about a tenth of the sum by day |
| Frames between stages keep counts and offsets in one or two bytes | The sum by recipient at 20M events sends 98 MB, not 153, at the same CPU |

### Wrong guesses

- **That summing by dictionary ID would be the gain.** It was not built. A page's dictionary could spare only the look-ups of its busy tokens, and
  those hit the cache anyway. The time goes to rare keys, which miss it however they are named.
- **That smaller slots would cure those misses.** Keys were first kept in their slots (7cdb5cb). Slots of eight bytes with the keys apart miss twice: by token that
  took 620 in place of 550, but by recipient 1,180 in place of 1,870, since growing moves less. We kept the second for its memory. A look-up is
  6 ns in the cache and about 25 out of it. The allocator uses no huge pages, and we did not try them.
- **That amounts were slow for being 32 bytes wide.** A first version went through 128-bit integers in two passes, and gained almost nothing. Shifts and
  bounds checks were the cost. The second loads the 16 bytes that end with the amount, and reverses them.

## Look-ups

A located page on another node took two round trips, for 96 KB of directory and then about 200 KB of page, and only 16 ran at once. Now its holder
searches it and sends the rows, up to 128 at once. After 100 ms of silence the page is fetched as before. Such a page counts for a fifth of the work, so up to
1,000 stay off the wide threads.

On nine nodes of one machine, a wallet's 26 last transfers moved 0.25 MB in place of 3.9, and a transaction 15 KB in place of 400. Those count all
traffic on loopback: just after the backfill they were 0.7 for 6.0 MB, and 2.3 for 0.2 MB, which we put down to upkeep. **There the time did not clearly change**: `harness wallets` gave
medians of 25 and 38 ms before, and 26 and 32 after. Loopback has no latency and cheap bytes, so only a run between machines can show the gain.

Building DataFusion's planners for size costs nothing that we could measure. Five small statements at block 0 took 7.3, 7.3, 9.7, 9.2 and 12.7 ms in 0.2.0, and
7.7, 7.1, 10.6, 9.7 and 11.2 ms with it. But `select 1` at W went from 3.2 ms to between 5.1 and 6.4, which we did not explain.

## What is left

- **Reading is the floor.** A sum passes over all events, not only transfers, and copies and hashes whole chunks of 64 KiB around each page's columns. In the sum by day that
  alone is more than DuckDB's whole time.
- **A filter that nothing locates can still be slower than in 0.2.0**, for the same reason. At 4.4M events, one on `topic0` took 31 in 0.2.0, 101 at 6c22f93 and 63 now: its
  column is a small part of a chunk. One on a hash in `topic3` took 406, 329 and 206. Checking quarters of a chunk, by the inner nodes of its BLAKE3 tree, needs no new
  format and should help both points. It was not tried.
- **Month ends of all funds are put together on the node that was asked**, which had 99% of their 5.6 CPU-seconds.
- **A small join on `wallet in (sender, recipient)` is slower than a large one**: 208 ms at 4.4M events and 31 at 44M. We take it that it is too small to count as wide, and so is not narrowed.
