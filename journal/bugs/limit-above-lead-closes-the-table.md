# A plain limit above `lead` got a period past W certified

*This fix was replaced by [a list of allowed uses](../watermark-rule.md). All that it refused still is, and some that it answered now needs an upper limit.*

**Found by** an independent test of SQL, run by a model. 0.3.0 has it too.

**How it showed.** With transfers at blocks 100, 300 and 1500, `select sum(coalesce(next, 1900) - block) from (... lead(block) ...) t where block <= 400`
was certified as 1800 while W was below 1500, and as 1400 later. `to_char(next_time, 'Mon YYYY') = 'Jun 2026' and block <= 400` was a certified 0 in January.

**Cause.** A plain upper limit closed its table, and so excused every other limit on it. But above a window it only removes rows. Those that remain
still hold what `lead` took from later ones. The check at a window looked only at limits beneath it.

**Fix.** Each mention of a table has a second scan, for its later rows, which no limit closes. A window that may look ahead gives its positions that scan,
unless the table is closed by then. So a limit on `next` needs a plain one beneath the window, and the refusal says so. A limit on the row's own
position, on `lag` or on the earliest row is excused as before. Both scans count as one for a distance such as `next - block`.

**Rejected.** To let no limit above such a window close the table at all. That would refuse a BI tool's filter by quarter and date range on any query with a `lead`.

**Cost.** Some right queries must move their limit beneath the window, such as one for `to_char(next_time, 'Mon YYYY') = 'Nov 2025'`. A window that is not shown
to be in the chain's order counts as looking ahead. Of 279 queries with no plain end past W and a limit above their windows, five are newly refused. Two ask for
the current year of a later row, which later blocks can change. The others are `(block + next) / 2 < 300`, a distance from `next_time` to another table, and a join of
`coalesce(next_day, ...)` with a recursive calendar. That calendar's end is not known, so it cannot be told from one that runs past W.

**Not covered.** Only positions are followed. `lead(amount)` or `sum(amount) over ()` beneath a limit reads rows up to the bound, as any query with no limit does.

**Test.** `a_limit_above_a_window_does_not_close_what_it_reads_from_later_rows` and `a_limit_above_a_window_closes_its_own_and_earlier_rows`.
