# Five rules for periods past W

## The problem

[The structural rule](watermark-rule.md) had grown to 1,517 lines. It sorted values into positions, labels, measures and parts that repeat, and had a pattern for each harmless use: defaults that mean "no end",
look-backs, remainders that have come round, rows' numbers, periods that are left out. A model's review got 14 of 15 new forms past it, such as
[March's total in February](bugs/month-that-has-not-begun.md), while it refused 11 of 50 harmless queries. No user could tell an answer that was whole from one that was not.

## Options

| Option | Outcome |
|---|---|
| More patterns | Each earlier test had added some, and the next found others |
| Refuse every query on an open table unless a bound is stated | The least code. But `select * from transfers limit 10` would be refused, and so would each BI tool's first query. Not built |
| Check only plain limits, and mark the rest | BI tools hide the mark, so `sum(amount * (END - block))` would be certified unseen. Not built |
| A short, complete list for open tables, a switch that lifts it, and a mark on every answer | Chosen |

The rules are in [the manual](../docs/sql-reference.md#the-rule-for-limits-past-w).

## What it came to

The check has about 1,240 lines, and [exports' ends](where-an-export-ends.md) 80 more. We had guessed at 700. What remains is mostly the first two rules, which did not change: following a column through joins,
unions and recursion, and evaluating a plain limit at W in any zone. Measures, parts that repeat, "no end", look-backs, rows' numbers and the sampling of formulas are gone.

Of the 109 usual queries that the old tests answered with no limit, 59 now need a limit or `--so-far`. Most filter by a part other than the hour, leave out a period that is not over, or have a default such as
`coalesce(to_block, 999999999)`. Of the 321 that ask past W, four are now answered, and marked "so far". Those filter by a row's number in the order of blocks, which is a count of rows.
At first there were six. A review pointed out that a rank by day numbers periods from the data, so a rank by anything but a bare block or time is now a label, which no filter may use.

## Where the list needed a reading

- **Grouping by a time includes the BI tools' grains.** Superset builds five minutes from `date_trunc` and `extract`, and Metabase moves a week by an interval. So a label may be put together from a row's own position.
  It can never be compared or totalled, which is where an end does harm. Adding a number or a date is a computation, as `600 - block` always was.
- **Only the hour repeats.** A weekday or a day of the month may lie ahead just as a month may.
- **"The latest, moved back" must move with each block.** `date_trunc('month', max(time))` is a period that is counted from data.
- **A limit does not make balances final.** `fund_balances('oak') where block <= 511` has rows only while W is 511. Only a stated end does.
- **A cursor carries the mark.** A later page names its block, and would otherwise be final although the first was not. For the same reason `so_far` beside `at` keeps an answer "so far", which the console's exports use.
- **`so_far` is no part of a cached plan or of a transaction's bound.** The check runs on each statement anew, so the setting can change within a transaction.

## Wrong guesses

- We took negation for a step of its own. It is planned as `0 - x`, so Tableau's week counted as a shift until a shift by zero was let pass.
- We meant to put "so far" among the warnings. Then nearly every answer would have had one, and the real ones would have been overlooked.
- We took an aggregate's first argument for its value. `string_agg` and `array_agg` are planned with their sort keys first, so a digest of events in the order of their blocks was refused.
  The old check had the same mistake the other way: a block that had been through `array_agg` could be limited past W.
