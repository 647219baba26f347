# A structural rule for periods that end past W

*[Five rules](five-rules-for-periods.md) have replaced the list of uses that is described here.*

## The problem

[The check that was meant to fail closed](limits-fail-closed.md) did so for comparisons. It allowed arithmetic unless a pattern matched, and
each test added a pattern: clamps, last intervals, shared factors, listed rows. It reached 2,564 lines in 14 files, and still certified
[an average balance](bugs/average-balance-passes-watermark.md) before its period was over. No pattern can work. `END - block` is a remaining term in
one query, and the end of a period in `sum(flow * (END - block))`, which compares nothing.

## Options

| Option | Outcome |
|---|---|
| More patterns | The known issues already listed forms that only the rows tell apart |
| A check while the query runs | That sum compares nothing, and an empty table has no row to check. Not built |
| Mark answers with arithmetic as not certified | Over the PostgreSQL port the mark is a notice, which most tools hide. Not built |
| Once one table needs an upper limit, demand one on every table | The simplest promise, but `transfers join blocks` would need each limit twice. Not built |
| A list of uses, and a plain upper limit on the table for any other | Chosen. 1,300 lines in 6 files |

The rule is in [the manual](../docs/sql.md#limits-past-w). The evaluation of plain limits at W is kept as it was. What went is every attempt
to find out what other arithmetic means.

## `at` closes no table

Counting a named bound as an upper limit would have spared every script that passes `at` a change. But such a script takes `at` from W, so that
its answers can be repeated, and a transaction on the PostgreSQL port sets it unasked. With `at = 1279`, the balance through block 2100 would be
certified as 2,000,000 again. `at` says where to stop, and not that the period is over.

The same can be said of a user who pastes `block <= W` from the message. But that is written in the query beside its END, and the query then
gives the same rows for ever, which is the promise. The message says to add it only if the period is over.

## One bit was not enough

The first sketch had one mark for "comes from a position". The usual queries need these kinds:

| Kind | Example | May be |
|---|---|---|
| Position | `date_trunc('day', time)`, `block / 100` | Evaluated at W, so compared and totalled |
| Label | `to_char(time, 'Mon YYYY')`, Superset's five-minute grain, a row's number | Returned, grouped, sorted, and joined to an equal label |
| Measure | `time - lag(time)`, `avg(block)` | Returned, scaled and totalled |
| Cyclic part | The hour, `block % 64` | Compared with anything, and added to a position to make a label |

- **`END - block` is a plain form**, since `block - 600 <= 0` is a limit and `max(block) - 10000` starts "the latest 10,000" on a chain that is
  shorter. So a form that reaches zero past W may be compared, but not returned or grouped. That refuses an ageing report as of a later date.
- **A fund's `from_block` and `to_block` are positions of no table.** Then `block < from_block + 100` needs no rule of its own. No other column
  counts as a limit from data: a user's own table of period ends will be checked with no change.
- **A window, a `LIMIT` or `DISTINCT ON` ends a table's chance to be closed.** The old check kept two scans for each table, to tell `lead` from `lag`.
- **A look back is answered only where it has a direction**: from a `max`, from the kept side of an outer join, or from an outer query. In an inner join,
  `a.block = b.block - 3000` is `b.block = a.block + 3000`.
- **A refusal names all missing conditions at once.** The walk goes on to the end, and follows look backs from the tables that it is about to name.
  The tests paste the conditions from the message into each refused query, and expect the rows that it has with no check.
- **Nothing new is refused outright**, since no condition could mend that. So `-block` and the floor of a float are labels, though they could be evaluated.

## Wrong guesses

The generated test found the first two.

- **A default that is within W can be forgotten.** `coalesce(from_block, 27)` is harmless as a block, but was then subtracted from a count of days.
  Positions of two tables must now be on one scale to meet. That left 9 of 6,000, through a look back and through equal labels, so a
  position with a default now counts as moved, and has neither.
- **A number up to 31 only adjusts a label**, as in `week + 6`. On the scale `block / 100`, the end was 4. Now only 0 and 1 do.
- **A cyclic part is harmless in any use.** `sum(amount * (31 - extract(day from block_time)))` is the same average balance, for a month. A cyclic part
  now keeps its table, and may not be totalled or multiplied by data.
- **A default of ten times W means "no end".** That was 0.4.0's rule. At W = 200 it lets an end at 2,100 pass. Only 999,999,999 and more do now.

## What it gives

The generated test asks each query while W is 255, before its end, and again after it.

| Check | Queries | Certified early | Other rows later |
|---|---|---|---|
| 0.4.0's | 600 | 397 | 108 |
| This one | 6,000 | 2,080 | 0 |

## What it costs

Of the 76 queries that `unlimited.sql` had, 32 need a condition, and are now in `unlisted.sql`:

| Queries | Why |
|---|---|
| 14 | `abs`, `least`, `greatest` or a product, on a position or a distance. These are what the patterns were for |
| 8 | A position or a label is compared with something that cannot be evaluated at W, or that is on another scale |
| 3 | A distance is compared, as in `max(time) - min(time) > interval '400 days'` |
| 3 | Two positions or row numbers are compared after a shift that has no direction |
| 2 | A position meets a count, in a union or a comparison |
| 2 | A default of 512, just past W; a regular expression on the text of a time |

Four lines of `ended.sql` need one too: two look back in an inner join, and two take `coalesce` of a constant from a CTE. All of `past.sql` stays
refused. 41 queries were added to `unlimited.sql`, with the time grains of Superset, Metabase, Grafana and Tableau, and are answered as they are.
They were written in each tool's manner, and not captured from it.

The SQL tests use `block` as a handy integer in dozens of queries. A limit would change the plans that they test, so their fixture asks again with no
check when it is told to add one. The tests of bounds and of this rule use a fixture that does not.

## What no check can see

`sum(amount) / 90` and `block / 600.0` hide an end in a scale, and `extract(month from time) = 12` may mean this December. Each is answered, and is true at
the bound that it names.
