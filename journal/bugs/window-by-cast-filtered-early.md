# A filter on a column ran before a window over its cast

**Found by** an independent test of 0.3.0, run by a model. Its script was lost, so the fault was reproduced from its description.

**How it showed.** Above `count(*) over (partition by max(time)::date)`, a condition on `max(time)` removed rows before they were
counted.

**Cause.** A condition on a partition's key keeps or drops whole partitions, so DataFusion moves it below the window. It finds the
key by name, and a cast has the name of its column if that has no table, as an aggregate's result has none.

**Fix.** `plan/moves.rs` keeps a filter above a window that has a computed key with a column's name.
[Numbers](group-by-cast-misreads-filter.md) do not reach this rule: they are gone when it runs, and only a window's result keeps
its name.

**Cost.** No condition moves below such a window.

**Tests.** `a_filter_on_a_column_stays_above_a_window_over_its_cast`.
