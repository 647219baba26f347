# Holding SQL to PostgreSQL's answers

## The problem

Seventy-seven handwritten audit questions agreed with PostgreSQL, and the manual listed three known differences. But a
documented wrong answer is still wrong, and someone using the product as an auditor found more at once:
`to_char(block_time, 'YYYY-MM')` gave one group named `YYYY-MM`, and a cut-off in Tokyo time moved by nine hours.

## Three ways of looking

Each found things that the others did not.

**Reading DataFusion's optimiser** explained the known fault, and showed it to be wider. `IN` lists are merged as sets,
which is wrong for a NULL value, and also for items that are not literals. The code that turns correlated subqueries
into joins lifts their conditions through windows and outer joins without looking.

**About 250 one-line probes**, run against both, found the most, nearly all in scalar functions:

| Query | DataFusion gave | Now |
|---|---|---|
| `interval '25 hours' > interval '1 day'` | False: days are compared first | Compared by length. Sorting them is refused |
| `date '2025-01-31' - interval '1 second'` | The same date | A time |
| `extract(hour from t2 - t1)` | 730 | Refused |
| `x ~ '.*'` for NULL, or a pattern with `\\` | False, once turned into `LIKE` | The rewrite is kept off |
| `exists (select count(*) ... where x = outer.y)` | False if nothing matches | Refused |
| A subquery with the outer table's alias inside it | The outer column taken for the inner | Refused |
| `group by k order by max(x) limit 1000000000000` | The process ended, allocating 158 TB | That optimisation is off |
| `cube` of 34 columns | Still running after a minute | At most 256 grouping sets |

**A random generator** (`grammar.txt`) found few, and the worst. Every relation in it has the same six column names, only
because that keeps the grammar small. That accident exposed the fault that mattered most: DataFusion's physical filter
pushdown finds columns by bare name. Above an outer join, `(a.j <> 1 and b.j <> 1) or ...` was tested on one side twice.
Two queries in the first 2,700 showed it. The rule is now off, since the logical one has already moved the filters.

The generator also found that a correlated `NOT IN` lost the rows whose correlated key was NULL, and that an integer
division kept its fraction once a `CASE` mixed a rank with another integer. After 8,000 queries it found that
`ROLLUP` over sorted rows was taken to be sorted too, which split the NULL group of a `GROUP BY` above it. Nothing is now
promised about the rows that come out of grouping sets, or of outer joins, where a column filtered to one value was still
taken for a constant and left out of a sort. Later it found that `NOT IN` ignored NULLs for a constant operand,
and that a condition with no column was pushed below a grand total, which then appeared though the condition was false.
The last find, after about 30,000 queries, was that a `CASE` in an `IN` list could be taken for a constant. Finds had
slowed to about one in 8,000 queries and had not stopped. [trusting-less](trusting-less.md) goes on from there.

Nine differences were PostgreSQL's. With `where j = 0 group by rollup (j) order by j`, version 15 takes `j` for a constant
and does not sort. The grammar now writes `j between 1 and 1`, over a subquery with `offset 0`.

## Choices

**Hide, and do not replace, the simplifier.** Leaving it out would lose constant folding, and the factoring of `OR` that
finds join keys. So for the length of each pass, every operand of `AND` and `OR` that may be NULL is wrapped in a function
that the simplifier cannot see through. The first version gave that function its argument's name, and assumed that no
column's name could then change. Names inside `FILTER` and `OVER` are made another way, and the generator's first run
showed those queries failing.

**Guard divisions last.** `d <> 0 and x / d > 1` becomes a `CASE` only after optimising. Any earlier, and the `CASE`
would hide join keys and the filters that scans skip by.

**Time a query, and do not only estimate it.** Rows read say nothing of a cross join, a series or a recursion, and no
estimate sees a hash join on a skewed key. So a query that is still running after a second moves to the low-priority
threads. Joins also had to be made to yield: one whose inputs were in memory could be neither timed out nor cancelled.

## A wrong guess

`ROLLUP` over no rows was put down to DataFusion, which handles it. The missing grand total was ours: a scattered scan of
no segments ran no task, so no aggregate ran at all.
