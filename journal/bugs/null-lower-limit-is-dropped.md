# A lower limit that was NULL was dropped

**Found by.** An independent test of 0.3.0, run by a model. Only its description was kept, so the case was made again from that.

**How it showed.** `select count(*) from (select *, null::bigint low from events) e where event_index > low and event_index >= 0`
counted every event, where no row passes.

**Cause.** DataFusion's filter pushdown keeps only the greatest of a column's lower limits, and NULL is its least value. A NULL
that is written in the condition is simplified away first. One that comes from a subquery's results arrives during the pushdown.

**Fix.** Before each step of the pushdown, a comparison with NULL becomes unknown.

**Test.** `a_limit_that_is_null_passes_no_row_beside_another_limit`.
