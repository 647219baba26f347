# Beside full stores the query log took the ledger's reserve

**Found by** an independent test of scarce resources, run by a model.

**How it showed.** The stores were full, and an analyst went on sending statements of 230 KB. After 192 answers no disk had a byte left, the ledger
stopped, and every question got 503.

**Cause.** Spools are emptied only into the stores, and a spool appended with no look at the disk.

**Fix.** A spool leaves half the reserve, or a quarter for lines of up to 4 KiB (`query-log/src/room.rs`). Leaving all of it would stop every answer as
soon as the stores were full. With one limit, a few long statements would stop short questions and backups too.

**Cost.** One `statvfs` for each line. A question that no two spools have room for gets 503, and has no entry.

**Test.** `long_lines_are_refused_first_and_only_a_backups_take_from_the_last_quarter_of_the_reserve` checks the limits. Only the script that found it runs them on
a full disk.
