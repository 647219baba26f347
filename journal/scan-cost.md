# What a scan costs

*Format 3 gives transfers columns of their own. [cost-of-sums](cost-of-sums.md) has the later figures.*

## The problem

Summing all transfers took about 200 ns of CPU for each. The profile had no peak. A scan put every event together, as sealing does,
and then took it apart into columns; amounts were then rewritten as numbers, and parsed again to be added.

## What was tried

CPU-milliseconds of three nodes, on 30M events with 13.5M transfers. The machine was shared and busy, and one build's figures
varied by up to a third between runs.

| | At first | Columns, and short numbers | A page at a time | DuckDB 2.0.1 |
|---|---|---|---|---|
| `count(*)` of transfers | 500 | 599 | 157 | |
| `sum(amount)` | 2,767 | 1,993 | 993 | 335 |
| The same by token | 3,570 | 3,087 | 1,710 | 471 |
| The same by wallet | 7,753 | 8,167 | 6,040 | 2,154 |
| One rare token's rows | 680 | 657 | 657 | 843 |

**Columns.** Each column is gathered straight from a page's IDs and words. This was expected to be most of the gain, and was the
smaller part. It also ends a guarantee, that queries see events through the very code that sealing hashed. The two still share the page's
index and the reading of words, and the tests compare every column with the chain.

**A page at a time.** A scan had indexed eight pages on one thread, unpacked them on another, and summed them on a third, by when
none was in the cache. It now fetches 4 MiB at once, and takes each page from its bytes to the aggregate on one thread. Positions
are decoded only if a column needs them.

DuckDB read a Parquet file of transfers alone, with amounts cut to 128 bits, and checked no hash. A scan here passes over all
events, 2.2 times as many, and hashes what it reads. That is the price of [deriving tables](derived-tables.md) and not storing them.

## Shapes that were slow for a reason of their own

| Query | Cause | Before | After |
|---|---|---|---|
| Three `count(distinct ...)` of addresses and hashes | DataFusion boxes each value, unless there is only one such count | 68,000 | 17,100 |
| `sum(amount / 1e18)` by day | A fraction was written and parsed for each row. The sum is now divided once | 5,720 | 1,310 |
| The ten largest transfers, with all columns | Every column was built for every row. The blocks are now found first | 4,083 | 1,267 |

The last column was taken with four threads a node, and the one before it with sixteen.

## What is left

A search for one token or transaction still opens every segment, and for a rare token reads a whole page's values for one row.
Only an index would change that. A group by wallet is bound by cache misses in two hash tables, and the last merge of a distinct
count with no `GROUP BY` runs on one thread.
