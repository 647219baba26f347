# Closed periods with a clamp, or with `coalesce(lead(...), END)`, got `past_watermark`

**Found by.** An independent test of the fixes of `closed-periods-are-refused` and `last-interval-passes-watermark`, run by a model. No release has it.

**How it showed.** These were refused, with E and END before W: a difference of two clamps, `least(coalesce(next, date '2030-12-31'), E) - greatest(day, S)`,
and weights over listed periods that end with `coalesce(lead(start) over ..., END)`.

**Cause.** Any constant on one side of a difference counted as the end of a last interval, a clamp's bound too. `least` kept a default that could never win.
A single item beside listed ones had no row, so two mentions of the column could be different items.

**Fix.** A bound of a position is judged only by where it turns. `least` and `greatest` drop a default that loses to one of their constants.
A column is either its single item or one of the listed ones, wherever it is named.

**Cost.** None is known.

**Open.** A default past W and short of "no end" is still refused behind a bound that comes from a list or a subquery. Such a bound may be NULL, and
then the default wins. A plain upper limit gets the query answered.

**Test.** `a_clamp_is_no_last_interval_and_hides_a_default_beyond_it` and `a_period_is_judged_by_its_own_start_and_end_wherever_they_are_listed`.
What is open: `known_issue_a_default_beyond_a_listed_clamp_is_answered`.

**What I first got wrong.** I took END for a listed item. It is kept as a default, and defaults never had rows.
