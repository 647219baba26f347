# `nullif` moved a time that the clocks skip

**Found by.** An independent test of SQL and the clients, run by a model.

**How it showed.** In Santiago's zone, `nullif(timestamp '2024-09-08 00:30', now())` was 01:30. The clocks there went from 00:00 to 01:00
that night.

**Cause.** The first operand became an instant to be compared, and the result was turned back from that instant.

**Fix.** Only the comparison is of instants. A `CASE` gives the operand as it was.

**Cost.** The operand is copied, so such a call is refused if its first operand holds more than 15 `CASE`s. Six of these calls within each
other do.

**Test.** `nullif_keeps_a_time_that_the_clocks_skip`.
