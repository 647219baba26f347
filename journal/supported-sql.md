# Supported SQL: one table, and everything else refused

## The problem

SQL promised PostgreSQL's answer or a refusal, but accepted whatever was not on a list of known faults: all but 14 of
DataFusion's scalar functions, nearly all of its aggregates, and any clause that it could plan. So each round of probes
found more. Of 25,855 public queries, 52 got a silently different answer. `regr_count(distinct ...)` was certified as
162,020 for 2,941, and `string_agg(distinct ...)` gave four results in four runs at one block.

## Options

| Option | Verdict |
|---|---|
| Go on mending what probes find | It had doubled `plan/` in one release, and the rate of findings had not fallen |
| A list of names | Not enough: `exp(100::numeric)`, `count(distinct x) over ()` and `to_date(x, 'YY' \|\| 'YY')` have good names |
| **A table of names, argument types and modifiers** | Chosen. It is finite, so it can be compared in full |
| A binder of our own, with DataFusion only to optimise and run | Not built. It would also end the patches for names and types, and could start from this table |

The table is checked in two places. Names and clauses are judged on the syntax tree before any rewrite, so internal
functions such as `negate` cannot be called, and the catalogue's functions, which are expanded earlier, need no second
list. Types are judged while a plan is made exact, from the leaves up. DataFusion's planner guesses types, so it cannot
judge them. The exception is an operator on a number, an address or a hash, whose operands the planner converts at once.

## What the generated comparisons found

Each name is tried with each kind of each argument: as constants, as columns, and in a scan on other nodes. A refusal
passes, but a signature, kind or modifier with no compared answer fails. That rule found as much as the comparing did.
It showed rows that claimed more than worked: `character varying`, `decode(..., 'base64')`, a column as `lag`'s default.

A run compares about 101,000 values, and took 3 to 4 CPU-minutes on a busy machine.

| Found | Done |
|---|---|
| Two subqueries that differ only in a table function's arguments ran as one: `(select count(*) from generate_series(1, 5))` gave the count of `generate_series(3, 1)` beside it. A plan holds no arguments. In 0.2.0, counts of two funds' `holdings` gave 0 and 0 for 0 and 14 | Each call gets a numbered alias |
| `(array_agg(distinct x))[2]` is planned as `nth_value`, of which the table has no aggregate | Planned as a subscript |
| `nth_value(x, -1)` counted from the end, and `lag(x, null::int)` was `lag(x, 1)` | Refused |
| `nullif('1 day', interval '24 hours')` compared text | Mended |
| `date_bin` of a quoted time lost its zone; `percentile_cont` of an infinity was NaN | Refused |
| A `RANGE` with an offset, beside another window of the same order, broke an assertion of DataFusion's | They become two steps |

## What stayed

The TPC-H and TPC-DS queries ran on 12 made-up rows a table, before and after. The same 104 of 125 statements ran, with all 22 of
TPC-H's. Only 36 gave rows, so this shows what is accepted more than what is answered. One answer changed, in a quotient's last digit.

The real clients' tests found two things that the catalogue needs. Its look-ups took `max` of a truth value, and now take `mode`.
JDBC asks for `string_agg` with no order, which a statement that reads only the catalogue is now given.

## One answer in every run

`string_agg` and `array_agg` now need `ORDER BY` or `DISTINCT`. Sorting by the value when there is neither would have
been repeatable too, but silently unlike PostgreSQL, which gives a `VALUES` list in its order.

The first attempt added the value as a last sort key of DataFusion's functions. Those sort their whole input, so
`string_agg(distinct a), string_agg(distinct b)` failed with conflicting orders. `exact/collecting.rs` sorts within each
group instead, which also ended the refusal of `DISTINCT` beside another order.

`corr`, `covar_*` and `regr_*` add floats in the order of arrival, so they went. `now()` and `current_date` stayed: BI tools write
every relative period with them, and giving them the bound's time would differ from PostgreSQL silently. An answer that reads the
clock is marked as not certified. Refusing it unless it is provisional would have stopped "last month" in every dashboard.
[Ties](ties.md) were left open at first, since breaking them seemed to need a sort by every column.

## Wrong guesses

- **That halving a refused batch would find its bad values cheaply.** Some calls refuse nearly all of their values, such
  as text that is not hex beside an address. The first run made over 20,000 refused queries, and was stopped after 9
  CPU-minutes. Now such text is hex, and refused values are found once, as constants.
- **That scalar functions would take the time.** `count` took 28 CPU-seconds and `=` took 5, on a busy machine. So only
  the first call of each aggregate has every use from every source.
- **That the syntax tree holds all that was written.** The parser drops the precision of `interval(0) '1.6'`, so that is
  refused among the tokens.
- **That the code would shrink.** The table and its two checks have 1,000 lines, and `crates/query/src` grew by as many.
  Most of `plan/` mends names, joins and subqueries, which all stay. Only a binder would remove it.

## The differences that were left

- **Locale.** `C` could be matched exactly, but would have changed `lower('É')` silently. So letter case and classes follow `C.UTF-8`,
  and a test compares about 1,700 characters with PostgreSQL.
- **Groups of a pattern.** Refusing every `|` beside a group would lose `(in|out)-(\d+)`. A pattern that a one-pass automaton accepts
  can match in one way only, so that is the test. It also refused the catalogue's own `quote_ident`, which needed no group.
- **Variances of integers** are `numeric`. No Arrow decimal holds them all, so the plan says which results JSON writes as numbers.
- **`power` and the roundings of an integer** stay exact: as floats they would round `amount / power(10, decimals)`. A float shows
  in its text, which is refused, and in a half that is rounded, which fails only when one is met. Rounding it to even would have
  changed a released answer silently.
- **Trailing zeros.** Keeping a scale in each value would end "equal numbers have equal bytes", on which grouping and joins rest. So
  the places are worked out from the expression, as PostgreSQL's rules give them, and text is refused where they depend on the value.
  The same walk refuses the text of a computed float, which is the only place where minus zero differs from zero.
- **`integer`** is still held in 64 bits, with a check on each operation that PostgreSQL would do in 32 or 16.
- **Rare letters and combining marks** are refused when a pattern meets them. ASCII text pays one `is_ascii`.

About 85 written probes of these rules found seven differences that were left. Three are worth keeping: an implicit cast hid that
`coalesce(floor(5), 0.5)` is a float; `smallint` was forgotten across a subquery; and `USING` takes its places from the other side.
One stays: a recursive step that gives `bigint` to first rows of `integer` is answered while it fits 32 bits, where PostgreSQL refuses it.

## The size of the crate

It did not shrink. A reading of most of `plan` and `exact` found about 60 lines that the table had made unreachable. Merging
passes, visitors and accumulators, and refusing windows that extend others, took out 135 more, and 216 of `pg`. The rules above and those for ties
added about 700. Each module that is left mends a construct that the last release's manual shows, and is 30 to 250 lines long, so
refusing one would break users for a hundredth of the crate. Only a binder would remove them.

Its compiled size did shrink. The parser's `Visit` is generic in the visitor, and a closure is a visitor, so each of 18 walks
compiled the whole syntax tree's traversal again. They now share one that takes `dyn FnMut`. In the test profile the library of `query`
went from 64 to 37 MB, and that of `pg` from 32 to 9 MB. What is left of the kind is DataFusion's `TreeNode`, at about 1.2 MB of code.
