# Bounding a query

*Partly reversed: [limits-fail-closed](limits-fail-closed.md) refuses the limits that this check could not trace.*

## The problem

Cutting every table at the bound is easy. The danger is the query that asks for more and looks answered: a sum
`where block <= 600` with W at 511 is a true sum of the wrong range. Such a limit must be refused, however it is written.

## Where to look for limits

*Partly reversed in [limits-fail-closed](limits-fail-closed.md). Checking before optimisation, and evaluating at W, stand. Tracing
down from each comparison, and answering whatever could not be traced, do not.*

The obvious place is the filters that DataFusion pushes down to a scan. It was not used, because they are not all
there: a limit stops above a `LIMIT`, a window or the kept side of an outer join, and `HAVING max(block) >= ...` and
`FILTER (WHERE ...)` never go down. Whether a query is refused would depend on the optimiser's version.

So the check runs before optimisation, and traces each side of every comparison down the plan to a block or time
column, or to constants. Matching on shapes (`block + 1`, `time::date`, `date_trunc`) would need algebra for each.
Instead the traced expression is evaluated at W, just after W, and far beyond, which shows its direction:

- an upper limit is refused if it admits the first value after W;
- a lower limit is refused if it does not admit W itself.

That one rule also refuses `time::date = today`, as it should: the next millisecond is still today. The only list
kept by hand is of the functions that never change direction. The test writes 39 forms of limit, each at W and one
step past it. One form was missed at first: the shared column of a full join is a `coalesce` of two block columns.

## Decisions at the edges

- **`at` below W, with a larger constant.** The rows end at `at`, and only a constant past W is refused. The client
  named both, the answer names its block, and the same request never gives two different answers as W moves.
- **Provisional, with `at` beyond the linked blocks.** Refused. An answer for another block than the one asked for is
  easy to misread. A constant in provisional SQL is not refused, since the answer names where it ends.
- **A time equal to W's.** At first refused in `at`, on the thought that it needed a later certified block. Times rise
  strictly, so it does not, and it is the very time that `/v1/watermark` prints.
- **Nothing certified yet.** The first design made a bound a condition of every query. But a gap in the first 64
  blocks keeps W empty, which is just when `select * from gaps` is wanted. So a missing bound fails only the scans
  that need it.
- **The bound in a CSV file.** A comment line breaks most readers, and a column of values repeats a hundred bytes a row
  and vanishes with an empty answer. It is the heading of an empty last column.

## Text, parts of dates, and lists

*Reversed in [limits-fail-closed](limits-fail-closed.md). Text is no longer read back, and a month is no longer joined to its
year. Such a limit needs a plain upper limit beside it. A series still counts by its ends.*

`block::text = '600'`, `to_char(time, 'Mon YYYY') = 'Dec 2025'` and `block in (select unnest(array[600]))` were at first
answered through W. The answer was true and named its bound, but the promise is that a query past W is marked or refused,
and each of these names a time that has not been certified. They are now refused.

Such text does not order as its source does, so evaluating it at W shows nothing. The constant is read back instead, to a
number or to the last day that it can mean. A month or an hour is traced like the year, but counts only once a sum or
`make_date` joins it to one: `extract(month from time) = 12` asks about every December, and sets no limit. A series
counts by its two ends, which catches the calendar that is joined to transfers and would show zeros for days to come.

The price is some refusals of harmless queries. `extract(year from time) = 2025 and extract(month from time) = 3` is
refused all through 2025, since each comparison is judged alone.
