# PostgreSQL's types for sums and parts of times

## The problem

`sum(block)`, `extract` and `floor(block)` were integers, so that JSON would give them as numbers. A pass traced each operand of
`/` to the type that PostgreSQL would give it. But `/` is not all that can tell:

| Asked | Gave | PostgreSQL |
|---|---|---|
| asyncpg, `sum(block) >= $1` with 3.5 | The parameter was described as `bigint`, and the driver sent 3 | `numeric` |
| `sum(case when x > 1 then 1 else 0 end) / count(*)` | 0.67, kept for older programs | 0 |
| `trunc(200 / 3.0 * 0.03, 2)` | 1.99: quotients were cut | 2.00 |
| `999.995::numeric(5, 2)` | 1000 | An error |

## Choices

**A second Arrow type for `numeric`.** `Decimal128(38, 0)` is a `numeric` made of integers alone. It stays that under `+`, `-`, `*`
and `%`, becomes the general type under `/`, and is a number in JSON. DataFusion's types then carry it through subqueries, unions
and parameters with no tracing. One type for all would have turned every month in JSON into a string.

The first version wrote any such value as a JSON number. A test of `sum(9223372036854775807)` got `2.7670116110564327e+19` from its
parser, as the command line would have. Past 64 bits, where the query used to fail, it is now a string.

**`integer` is still traced, for `sum` alone.** PostgreSQL's sum of `integer` is a `bigint`, and the literal `1` is an `integer`.
Giving literals 32 bits would need no tracing. It was not built: DataFusion's planner reads positions, frames and limits from 64-bit
literals, and fixes the types of `VALUES` and of a recursive CTE before our pass runs. And `24 * 3600 * 1000 * 1000` would fail.

**The share is refused.** Answering 0 would be PostgreSQL's meaning, and would silently change a documented answer. Only a sum that
is written in the operand is refused. One from a subquery was already cut.

**A total of differences is an interval.** A difference of two times stays a length, so that it can be grouped and its `max` taken.
Its `sum`, its `avg` and a sum of two add days and hours apart, which replaces the tracing that refused their parts. `ORDER BY`
now sorts intervals by length, or totals could not have been ranked. The cost: Arrow holds an interval's hours in nanoseconds, so
the hours of a sum end at 292 years, which is about 200,000 differences of many days each. `avg` divides before it narrows.

**Floats are totalled exactly.** The order of addition varied from run to run, and with it the last digits. Each float now counts
at its exact binary value, and the result is rounded once. Its shortest text would have made `0.1 + 0.2` come to 0.3, which
PostgreSQL's does not. A float with a fraction takes the slow path of a sum.

## What still differs

`variance` and `stddev` of integers are `double precision`, where PostgreSQL's are `numeric`. JSON has them as numbers, and a
fraction that JSON writes as a number would need a third type that survives arithmetic.

`date_part`, `power` and the roundings of an integer are `numeric`, where PostgreSQL's are floats. The values are the same, with
more digits, and `amount * floor(block / 10)` keeps working.
