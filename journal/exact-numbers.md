# Exact numbers in SQL

*Partly reversed: [postgres-types](postgres-types.md) rounds quotients, and [analysts-questions](analysts-questions.md) brought back sums in 128 bits.*

## The problem

A `uint256` has 78 digits and Arrow's widest decimal has 76, so 2^256-1 reads as -1. A survey of DataFusion also found
that its decimal `SUM` wraps, its 64-bit arithmetic wraps, and a literal beyond 64 bits becomes a float. Sums pass 256
bits in practice: the transfers of one simulated history of 30M events add up to an 81-digit number.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| `Decimal256`, failing above 2^255 | Approvals of 2^256-1 are common, so `select * from approvals` would fail |
| A fixed word of 40 or 64 bytes | No fraction for `amount / 1e18`, and every small amount pays for the width in each sort and shuffle |
| Plan with a stand-in decimal, then swap the type throughout the plan | DataFusion's coercion would come free, but addresses need a pass of our own anyway, and that pass can serve numbers too |
| **Variable-length bytes that order as the numbers do** | Chosen |

A number is a sign-and-length byte, the two's complement of its floor, and the digits of its fraction. Taking the
floor, and not the magnitude, lets negative numbers order with no inverted bytes. Equal numbers have equal bytes, so
DataFusion's own sort, hash join, `GROUP BY`, `min` and `max` are exact with no change, and an ABI word is converted
by dropping its leading zeros. The price is that `1.50` prints as `1.5`.

The Arrow type is `LargeBinary`, which nothing else uses, because DataFusion's coercion looks at the type and not at
field metadata. Left alone it would cast text to these bytes as they are. So one pass puts in our conversions before
DataFusion's coercion, and a second refuses any cast to or from our types that appears after it.

## Division

PostgreSQL rounds a quotient to about 16 significant digits, so `amount / 1e18` can lose the last digits of a large
amount. Here a quotient that ends is given whole. One that never ends is rounded at 30 places. It was cut at
first, which [lost a cent](postgres-types.md) once the quotient was multiplied again.

## Speed

Sums are kept in 320 bits, with a big decimal only for what does not fit. The first guess was that whole numbers were
the only case worth a fast path. But analysts divide by 1e18 first. Over 13.5M transfers, five nodes on eight cores of
a busy machine, CPU-seconds of the whole cluster, reading included:

| | `sum(amount)` | `sum(amount / 1e18)` |
|---|---|---|
| Fractions through big decimals | 2.8 | 24.4 |
| 128-bit digits with a scale, and 18 places kept beside the 320 bits | 2.4 | 4.9 |

The second row also had a quicker segment reader. In a profile of the grouped sum, adding took 6% and converting words
another 6%. Shorter paths for amounts under 128 bits, in both places, changed nothing that could be measured: 2.8
CPU-seconds with and without, over about 9M transfers. They were taken out again. Most of the time is in unpacking events.

## What went wrong

The number type passed its tests almost at once. The wrong answers were elsewhere, and were found by trying queries
as an analyst would write them and by comparing with PostgreSQL:

| Query | DataFusion gave | Now |
|---|---|---|
| `full join ... using (token)` | NULL for tokens on the right only: the very rows that a reconciliation looks for | The name is replaced with what it stands for |
| `a or x not in (select ...)`, with NULLs | 5,919 rows where PostgreSQL has 847 | Rewritten with counts, to stay unknown |
| `x < any (...) and not x >= all (...)` | No rows where PostgreSQL has 932 | Rewritten with `min`, `max` and counts |
| `except all`, `intersect all` | 0 and 3 rows for {1,1,1} and {1} | Repeats are numbered |
| `a is distinct from b or c` | Parsed as `a is distinct from (b or c)` | Regrouped |
| `time >= '...33.802001Z'` | The literal cut to milliseconds, and one block too many | Times have microseconds |
| `array_to_string` of amounts | An empty string | Refused |

A later search, with random queries, is in [sql-against-postgres.md](sql-against-postgres.md).

One was ours. The planner gives a `CASE` the type of its first branch, and a correlated subquery kept that stale type
for its outer column, so a join compared integers with numbers. Outer references are now typed again.

Operators as function calls have a cost too: DataFusion works out a call's type and name again at each level, so 100
additions took 0.4 s to plan and 200 took 3.3 s, unoptimised. And a depth check that ran during the rewrite came too
late, since naming the columns had already cloned the tree: 19,000 terms overflowed the stack and ended the node. The
size of a statement is now checked as part of parsing it.
