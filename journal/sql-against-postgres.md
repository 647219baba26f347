# Holding SQL to PostgreSQL's answers

*Partly reversed: [supported-sql](supported-sql.md) takes only what is listed, where this entry refuses faults one by one.*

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

## A second round of probes

New seeds had stopped finding faults, so about 380 more one-line queries were written in the way that an auditor writes them. They found
what the grammar had avoided by casting every `extract` to `bigint` and writing every time in one form.

| Query | Gave | Now |
|---|---|---|
| `ceil(extract(month from t) / 3)`, `round(n, 2) / 5`, or `total / n` of a subquery's `sum` | No fraction | Each operand of `/` is traced to the type that PostgreSQL gives it |
| `'2025-03-31 01:00:00 +02:00'::date`, and any such text in a column | 30 March | One reader for literals and columns |
| `greatest(t, date '...')`, or a `CASE` or `UNION` of both | A time with no zone, which `AT TIME ZONE` then moved the wrong way | The zone is kept |
| `floor(log(1000::float8))` | 2 | 3 |
| `-interval '1 day 2 hours'`, `'1'::interval` | -22 hours, a month | -26 hours, a second |
| `count(t.*)` over an outer join | Every row | Refused |
| `select a as b ... order by -b`, where `b` is also a column | Sorted by `a` | Refused |
| `95 >= all(array['9', '100'])` | True | Refused |

Making `extract` and the roundings `numeric` outright would have been simpler than tracing. But JSON gives `numeric` as a
string, so every month and every sum of counts would have changed its type for existing programs.

## Statements that never finished planning

The limits on a statement counted what was written. Of about 70 large or deep statements, four overflowed a stack and ended the
process: a run of `interval`, and three ways to nest a type. More than a third of the others were still being planned after 12 seconds, and
no time limit reaches a planner that does not yield.

The plainest cause was in the parser. For PostgreSQL it reads each argument of a call twice, to see whether it is named, so 40
nested calls of `abs` would take days. A dialect of our own turns that off, and stops the parser when it has read several
times more operands than there are tokens. The planner doubles too: at each CTE that names the one before twice, at each nested `coalesce`, and so
at each link in a chain of full joins with `USING`. The last is now one flat call, and the others are counted before planning.

What is left grows as a power of the size, and not by doubling. In an unoptimised build on a busy machine, 100 joins took 5 s,
160 windows 13 s, and 40 CTEs that each compute and filter a column 5 s. Only a process for each query could stop those.
A check of the deadline between optimiser rules was tried and dropped. One rule took 83% of the planning of 100 joins, and the
optimiser took only 16% of it for the windows and the CTEs.

## Functions on times, text and lists

About 890 more probes went through every scalar function whose name PostgreSQL also has, each over constants and over columns.
134 of the first 783 differed. About 90 of those are now right or refused, and `docs/sql.md` lists what is left.

| Query | Gave | Now |
|---|---|---|
| `now() at time zone 'Asia/Tokyo'`, and the same of `date_trunc` or a series of dates | 18 hours off: the value had no zone | It has one |
| `extract(day from coalesce(b - a, interval '0'))` | 0: Arrow's cast turns days into hours | The days |
| `interval '0.33 months'`, `interval '1.05 years'` | 9 days, 12 months | Our own reader |
| `regexp_match('fund-12', 'fund\|fund-\d+')`, or a group that takes no part | `fund`, a shorter list | Our own matching |
| `array_remove(array_agg(x), null)`; `array_remove` or `array_replace` of a repeated item | NULL; only the first | All of them |
| `'a' = any('{a,b}'::text[])` | False | True |
| `sha224` and `sha384` of bytes | The hash of their hex | That of the bytes |

**A difference of times stays a length.** PostgreSQL adds days and hours apart, so its sum of 20 and 44 hours has one day. Making
every difference an interval would give that, but DataFusion cannot order intervals, and JSON would spell them in a new way for
existing programs. So `extract` traces its operand, and refuses the parts of a total.

**The longest match takes a second search.** The first finds where a match starts, and an anchored one that keeps all
alternatives finds its end. PostgreSQL's rule for sharing a match among groups would need an engine of its own, and is not followed.

**`1 day` and `24 hours` are still two groups.** Grouping by length would need a hidden key under `DISTINCT`, `UNION`, `USING` and
windows. Differences of times, which are what is grouped in practice, have only a length.

## Numbers, aggregates and frames

About 150 templates, each filled with every type of number, function or frame that fits it, made 9,457 probes. 239 differed. Frames
and grouping sets were nearly clean, and most faults lay where floats meet other types.

| Query | Gave | Now |
|---|---|---|
| `round((0.285::float * 100)::numeric)` | 28: the cast kept 17 digits | 29 |
| `16777217 = 16777216::real`; `amount::real` of a large amount | True; infinity | False; refused |
| `stddev(1000000000000000000 + block)` | 409.7 for 105.0 | Exact sums of the values and their squares |
| `floor(log(3, 243))` | 4 | 5 |
| `lag(block, 1, 0.5::float)`; a float in a `UNION` with `'7'` | A default of 0; text | Floats |
| `group by rollup(1)` | Grouped by a constant | By the first result |
| A grouped `min` of `'Infinity'` | The largest finite float | Refused |
| A `RANGE` whose end overflows its key's type | Took in the NULL keys | The key is widened |
| `x # x` for NULL | 0 | NULL |

Refusals came from evaluating too much: a cast before `ORDER BY ... LIMIT`, an aggregate's argument before its `FILTER`, and a cast
of text beside the condition that guards it. Each now waits. A cast in `WHERE` can still meet rows that a join would drop, as in PostgreSQL.

**Three differences stay because 0.1.0 promised them:** `numeric(p, s)` ignores `p`, a `numeric` has no trailing zeros, and a `sum`
written under `/` keeps its fraction. Enforcing `p` would only turn right answers into errors, and dropping the fraction would
silently turn existing shares into 0.

Exact `stddev` has a cost: a query over 3M integers took 4 s of CPU in a test build, and 1 s with a cast to floats.

Some differences were PostgreSQL's. It gives `stddev` of large integers no fraction, merges distinct values of `amount / 1e18` by
rounding them, and finds a correlation of 0.6 with a constant.

## Joins, subqueries and names

Of 1,163 probes, many written while reading DataFusion's planner against its parser's tree, 43 had another answer. 34 are now right or
refused, and `docs/sql.md` lists the rest. None of the faults was in scan pruning, ledger counts, ordered scans or top-N.

| Query | Gave | Now |
|---|---|---|
| `a.k is not distinct from b.k and c.k = a.k` | One rule for NULL in all of a join's keys, so rows were added or lost | Such keys are found only in the finished plan |
| `join lateral (...) l using (k)` | The key was dropped | A condition |
| `distinct on (1)` | One row | By the first result |
| A union with `LIMIT` in any CTE of a `WITH RECURSIVE` | Every row | The limit |
| `(select k::int from c) t` within a subquery, or a name that two of its tables have | `k` was the outer row's | The inner `k`; refused |
| `k::text ... using (k) order by k`; `case ... else k end ... order by k` | Sorted by the column | By the result |
| `natural join` after a full join with `USING` | Compared with one side | Refused |
| `x / 2` over `select 1 x except select 2.0` | 0 | 0.5 |

**Made-up names end with their query.** An unnamed result gets a name that hides no column of its own query. Enclosing queries saw
that name too, and so looked further out for the real one. Each subquery and CTE now shows the names that a client would see.

**A look-up is an aggregate.** DataFusion joins a correlated value only if it comes from an aggregate. `LIMIT 1` becomes
`first_value`, and any other becomes `array_agg`, whose length is checked after the join. Checking it inside would fail on repeats
that no outer row asks for, and a second subquery to count them would double the plan at each level of nesting.

2,000 random queries of these new forms gave no wrong answer. One made `first_value` panic, as a repeated sort key had always done
under `DISTINCT ON`.

## A second reading

About 530 probes were written from the code above, and asked on one node and scattered. Look-ups, `EXISTS` and `IN` among the results,
sort keys, CTEs, statistics and scan pruning gave no wrong answer. The faults were at their edges.

| Query | Gave | Now |
|---|---|---|
| `avg(time - t0)` | DataFusion's total wraps at 107 million days, which is a million rows of 107 days | An exact total |
| `sum(n * interval '1 hour')` | Wrapped at 292 years | An error |
| A limit past W that a look-up gives or is compared with | Answered: the check did not follow the aggregate that a look-up becomes | Refused |
| `to_char(time at time zone ..., 'DD/MM/YYYY') = ...` | Judged by the day in UTC | By the day that is written |
| `regexp_replace`, `regexp_match` | Built up to 64 times a batch before its size was checked | Stop at the limit |
| `regexp_replace(t, 'a\|a.*b', '', 'g')` | Quadratic and beyond the time limit's reach: 22 s for 32 KB in a test build | Ends after 10 minutes |

An interval is summed as one number with 128 bits for each part, so that it needs no accumulator of its own. Grouping by intervals is
refused, as ordering by them is: a right answer would group by the length and carry one of the values through every kind of step.
