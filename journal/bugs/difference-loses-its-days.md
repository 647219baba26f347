# A difference of times lost its days

**Found by** an independent test of SQL against PostgreSQL, run by a model. 0.3.0 has it too.

**How it showed.** `extract(day from max(time) - min(time) + '1 hour')` was certified as 0, where PostgreSQL gives 730. The same came of a difference that met
`timestamp - date` in `coalesce`, `CASE` or a union. All of it went into the hours, so adding it to a time across a change of clocks was an hour off.

**Cause.** A difference is an Arrow `Duration`, and only our own conversion to an interval splits off its days. In two places DataFusion converted it instead.
Beside quoted text, the rule for a difference beside an interval did not match. And differences of unlike units were left to DataFusion on purpose, in the
belief that it would pick a unit. It picks an interval.

**Fix.** Quoted text counts as an interval there. A date beside a time becomes a time first, so that its difference has the usual unit. Differences that still
have unlike units meet in microseconds.

**What I first got wrong.** I let those meet as intervals, which cannot be put in order. `date_bin` gives nanoseconds, so `greatest`, `max` and `UNION` of a
difference from it and `timestamp - date` were refused. An independent test of SQL, run by a model, found that before any release had it.

**Cost.** None was measured.

**Test.** `a_difference_of_times_keeps_its_days_whatever_it_meets`.
