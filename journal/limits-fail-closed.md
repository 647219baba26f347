# A check of limits that fails closed

*Partly reversed in [watermark-rule](watermark-rule.md). Plain limits, and the upper limit that closes a table, stand. Judging only comparisons does not.*

## The problem

The [first check](query-bounds.md) traced each comparison down to a block or time, and answered whatever it lost on the way. Every
round of probes found more that it lost: a fiscal year by `CASE`, `year || '-Q' || quarter`, a recursive calendar whose future months
read 0, the rows of a `VALUES` list after the 4,096th. Each fix taught it one more spelling, up to parsing `'Dec 2025'` back
into a date. Of the 140 spellings in `tests/sql/limits/past.sql`, 0f316cb certifies 53.

## Options

Only the last was built. The others fell to a counterexample on paper.

| Option | Why not |
|---|---|
| Teach it the missing spellings | There is no end to them, and each miss is a certified answer |
| Run the whole condition on sample blocks past W | `= '2200-Q1'` is false at every sample, so it fails open again |
| Refuse every function of a block or time that is not plain | That takes grouping by quarter and filtering by hour with it |
| Demand an upper limit on every table | "All transfers of this wallet" has none, and means "through the bound" |
| Judge comparisons only, and refuse what is not understood unless a plain upper limit stands beside it | Chosen |

The way out is sound without knowing what the strange limit means: if no row of that table past W can pass, later blocks cannot
change the answer.

## How it works

The direction is reversed. One walk goes up the plan and gives every column its origins, so nothing can be lost: a call that is
not listed makes its result *untraced*, where before it made it nothing. The walk runs after type coercion, so both sides of a
comparison have one type. A list then needs only its least and greatest item, and a function of a list is evaluated once, as a
column. The cap of 4,096 combinations went with that.

A recursive CTE is walked until its columns gain no origin. One that gains on the second pass is computed from itself, and is a
calendar with no known end. One that only carries a block from hop to hop, as in tracing funds, stays a limit from data. Nested
recursion multiplies the passes, so the walk has a budget, and refuses when that is spent.

## Decisions at the edges

- **Which upper limit counts.** It must remove that table's own rows: not under `OR`, not on the kept side of an outer join, not on
  `min(block)`, and not above a window or a `LIMIT` that has already mixed rows. Each mention of a CTE is a table of its own.
- **A plain limit past W is never excused.** `block <= 600 and block <= 100` is harmless, but the promise names such constants.
  The period that W is in is the exception, since `year = 2025 and quarter = 3` is what BI tools write for a quarter that is over.
- **`at` excuses nothing.** A transaction on the PostgreSQL port sets it unasked, and a script that always passes it would lose the check.
- **A cyclic part is not data.** The first sketch made them one kind, since neither is a limit. But `time - from_time` is a
  distance, and `time::date - dow` is the start of a week, which would then have passed. `year % 100` is not cyclic for the same reason.
- **A constant beside data.** In `coalesce(to_block, 999999999)` it stands for "no end" and is ignored. In `least(to_block, 600)` it is a limit.
- **`<>`** leaves rows out in a filter, but in a `CASE` it can single them out, so there it counts as `=`.
- **Forms of a time can step back**: when summer time ends, and where adding a month maps the 30th and the 31st to one day. So a
  form is evaluated at each quarter hour of the next four days too, and not only a millisecond after W.

## Wrong guesses

- The far sample, which shows whether a form rises or falls, was 2^40 ahead. That overflows `block::int`, which had been a silent
  pass and would now have been a refusal.
- A window's tables were checked before its own `FILTER` had been judged, so a limit above it excused that. It was the one of
  the 140 that the first version answered.

## What it gives and costs

| Queries in `tests/sql/limits` | Count | 0f316cb answers | Now answered |
|---|---|---|---|
| Past W | 140 | 53 | 0 |
| About periods that are over | 60 | 60 | 60 |
| The same, in a spelling that needs a rewrite | 19 | 14 | 0, and all 19 once rewritten |
| Grouping, cyclic parts, limits from data | 37 | 37 | 37 |

So 14 harmless questions that ran now need one more condition. The BI queries were written in each tool's manner, not captured from it.

The rule is shorter to state, but the code is about twice as long: the old check never had to know what an outer join or a
recursion does. What no longer grows is the list of spellings.

## Unions, row numbers and moved data

A second check found five more spellings. Two had been left open on purpose, as not to be told from honest questions.

- **A union is a comparison.** Judging it only under `GROUP BY` was the first idea, but a window or the client can add the rows up too.
  So it is always judged, and NULL and text with no digit are exempt, for rows such as `Total`.
- **Data that constants raise is untraced.** The other option was to refuse only what is past W whatever the data says, such as
  `a.block + 3000` with W at 511. That loses no honest question, but on a chain of millions of blocks it catches nearly nothing, and
  misses `max(block) + 1000`. So "within an hour of the approval" now needs a plain upper limit: its last hour is indeed cut short.
  Two plain forms are evaluated at W and compared, which keeps `a.block + 1` and equal scalings of both sides.
- **Row numbers from the start stand for their table.** As `Untraced` they would have passed for data, and let a calendar of
  `day + row_number()` through, so they have an origin of their own. Numbers by partition or from the newest row are left alone.

Still answered, by design: distances such as `b.block - a.block = 3000` or `block - from_block < 3000`, and an inner join on
`a.block = b.block - 3000`, which reads as a look back from each row of `b`.
