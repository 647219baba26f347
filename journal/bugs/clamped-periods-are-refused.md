# Closed periods with a clamp, or with `coalesce(lead(...), END)`, got `past_watermark`

*This fix was replaced by [a list of allowed uses](../watermark-rule.md). All that it refused still is, and some that it answered now needs an upper limit.*

**Found by.** An independent test of the fixes of `closed-periods-are-refused` and `last-interval-passes-watermark`, run by a model. No release has it.

**How it showed.** These were refused, with E and END before W: a difference of two clamps, `least(coalesce(next, date '2030-12-31'), E) - greatest(day, S)`,
and weights over listed periods that end with `coalesce(lead(start) over ..., END)`.

**Cause.** Any constant on one side of a difference counted as the end of a last interval, a clamp's bound too. `least` kept a default that could never win.
A single item beside listed ones had no row, so two mentions of the column could be different items.

**Fix.** A bound of a position is judged only by where it turns. `least` and `greatest` drop a default that loses to one of their constants.
A column is either its single item or one of the listed ones, wherever it is named.

**Cost.** None is known.

**A bound from a list.** `least(coalesce(next, 999), e) - least(block, e)` was still refused if `e` was listed. Release 0.3.0 answers it.
Such a bound may be NULL, and then the default wins. Now the bound is followed down the plan, and drops the default if every item beats it and
nothing on the way can put NULL in its place: no outer join, `lead`, grouping set or subquery that may have no row. The planner's own flag for NULL
would not do, since it is set for nearly every function's result.

**A fault of that** (`listed-clamp-hides-an-end-past-w`, found by an independent test of SQL, run by a model; 0.3.0 certifies these too). An end past W was
certified where the bound came from the shorter of two `unnest`s, which is padded with NULL, or was computed from a series, as `nullif(n, 200)` and `n % 1500`
are. Only a series' two ends are evaluated. Now a bound drops no default if it passes through `nullif` or one of several `unnest`s, or is computed from a
series by steps that may change its order. Lists of equal length side by side are refused with the others: write them as `VALUES`.

**Open.** A bound such as `(select e from periods where name = 'Q3')` is still refused, though 0.3.0 answers it. With a name that no row has,
the same query ends at the default, past W, and only running the subquery tells the two apart. A join with `periods`, or a plain upper limit,
gets it answered.

**Test.** `a_clamp_is_no_last_interval_and_hides_a_default_beyond_it`, `a_period_is_judged_by_its_own_start_and_end_wherever_they_are_listed` and
`a_default_beyond_a_listed_clamp_is_answered_unless_the_clamp_may_be_null`.
What is open: `known_issue_a_default_beyond_a_clamp_that_a_filtered_subquery_gives_is_answered`.

**What I first got wrong.** I took END for a listed item. It is kept as a default, and defaults never had rows.
