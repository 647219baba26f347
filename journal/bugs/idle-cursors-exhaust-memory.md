# Idle cursors ended a node

**Found by** an independent stress test, run by a model.

**How it showed.** 300 analysts left results of `select * from events` open after 200 rows. None was refused, and the node passed its 5 GiB
at about 700 cursors. Each held 7 MiB. An unread Parquet export held 30 MiB and was charged 9.

**Cause.** An idle small query was charged 1 MiB whatever its batches weighed, and nothing at all if that did not fit.

**Fix.** It is also charged five times its largest batch, which is how many can wait between its scan and its reader. If that does not fit it
keeps its turn as before, and takes what its user has left, so that the user can begin nothing more and the others keep their quarter. CSV and
Parquet are charged for the parts that wait and for the row group being made, which now ends at 64 MiB too. The same load is refused after 160
cursors, at a peak of 1.0 GiB.

**Options.** Ending a cursor that does not fit would fail a reader who is only slow. Charging all of it past the limit would let one cursor of wide
rows shut out every user.

**Cost.** Fewer cursors can be open: about 160 of whole events on the smallest node. While they fill the memory, other statements are refused as busy.

**Tests.** `idle_cursors_are_charged_for_their_rows_until_their_user_can_open_no_more` and `an_unread_export_is_charged_for_its_parts_too`.
