# Trusting the optimiser less

## The problem

The [random comparison with PostgreSQL](sql-against-postgres.md) had slowed to one wrong answer in 8,000 queries, and each had
been mended alone. That rate said more about the grammar than about the engine. With about twice the lines (constants and
groupings in subqueries, more joins and frames, correlated forms, and the real tables under their own names), the first
3,000 queries had four differences that were ours, beside the rounding of floats that was known. They came from few causes.

## Causes, and what removes each

| Cause | Example | Cure |
|---|---|---|
| Unique keys are carried through outer joins, grouping sets and casts | `group by j, rollup (s)` over a grouped subquery lost its totals | Every key is forgotten, in the planner and before each rule that reads keys |
| Orders and constants are carried through steps that break them | A total of `ROLLUP` sorted among its groups | Nothing is promised about what leaves a join, union, aggregate, window or `unnest` |
| Statistics are taken for exact | `count(distinct 'a')` of no rows was 1 | Only a bare scan is counted from statistics |
| Conditions are lifted out of a correlated subquery through any step | A `HAVING` was ignored | A list of the steps that are allowed, in place of a list of those that are not |
| A plan changes as it is encoded for another node | A limit of 2^50 arrived as 0 | The fragment is decoded again, and is sent only if it prints the same |
| Every rule runs, needed or not | | Only listed rules run: 16 of DataFusion's 25 logical passes, and 10 of its 21 physical ones |

Three finds had no wider class. A scalar subquery was taken never to be NULL. `OFFSET` with no `LIMIT` lost the sort below it.
`OVER (w ORDER BY x)` ignored `w`, which no run had shown only because the grammar had no named window.

The fifth row was luck. The cure for `OFFSET` gives it a limit that no table can reach, and four queries then lost all their
rows when scattered. A user's `LIMIT 4294967296` had done the same all along.

## What it cost

Of 23 analysts' queries on 30M events, none took more CPU beyond the noise of a busy machine after the rules were cut, though
that build also had a quicker scan. The rules that went remove joins whose result is unused, share common subexpressions, and push
limits into windows. A query that repeats a costly expression now computes it each time.

Writing a planner of our own was not tried. Switching the optimiser off is no option: subqueries do not run without it, and
no scan would skip anything.

## What the generator cannot see

It tries only syntax that someone thought of. So about 280 more one-line probes were written for the corners of the grammar, and run
against both. They found that `percentile_cont` cut its weights to six digits (8.499985 for 8.5), that `ROW(a, b) = ROW(..)`
ignored NULLs, that `ORDER BY (1)` and `x ISNULL` were misread, and that `array_agg` ignored a sorted subquery's order. The
standard allows the last, but PostgreSQL's users rely on it, so it is refused. Pairs of expressions that DataFusion gives one
name were all refused, and none confused.

Some differences stay, and the manual names them: the last digits of floats, how some values are spelt, `char(n)`, and DataFusion's own
functions on arrays and regular expressions.

## Wrong guesses

The lost sort under `OFFSET` was first met with a step that demanded its input's order. It changed nothing: a projection
between the two had already dropped the sort's columns.

The first fences left out partial aggregates, which have to stay beside their scans. One with grouping sets then promised the
final aggregate an order that it did not have.

Several differences were PostgreSQL's, or the test's. It rounds a quotient to about 20 digits, so `round(x / 8, 2)` of a number
just under 193 is 24.13 there, and 24.12 here and in truth. And version 15.18 loses rows when a correlated subquery compares
`count(*) over (...)` with the outer row, so the grammar adds zero to that count.

## Where it stands

| Run | Queries | Wrong answers |
|---|---|---|
| The wider grammar, before these cures | 3,000 | 4 |
| After them, with more grammar | 250,000 | 45, of one cause |
| The next | 240,000 | 2 |
| The last, on new seeds | 400,000 | 0 |

In the last run 364,000 queries were compared, each once on one node and once scattered. One side or the other refused the rest.

The 45 were correlated totals whose result had been simplified to a constant after the check of allowed steps, which now runs
again at that point. The two came from rules that are on the list because ordinary queries need them. Reordering joins dropped a key
made of two tables' columns, and is now skipped for such plans. The filter pushdown took `0 = x and x = 0` for false, which had been
mended for written constants, but not for folded ones. So the list makes faults rarer, and does not end them: those two were each one
in 240,000, and others as rare are likely. New syntax has found faults much faster than new seeds.

Another 30,000 new queries found none either, though [written probes](sql-against-postgres.md#a-second-round-of-probes) found a dozen faults in the
same build. With those mended, and the grammar widened to match, 37,500 more found none.
