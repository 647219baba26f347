# Nodes were ready while no question could be logged

**Found by** an independent test of nodes and their disks, run by a model.

**How it showed.** All disks had under a quarter of the reserve free. Every question and `backup` got 503, and every `/readyz` said 200.

**Cause.** Readiness counted the spools that take entries, and [the limit on their room](query-log-takes-the-reserve.md) was added without it.

**Fix.** Each node looks every second whether its spool has room for a short line, and shows a problem if not. `/readyz` asks the node's neighbours,
and fails if fewer than two of those spools and its own have room. A neighbour that is slow to say counts as having room.

**A second fix.** `backup` was still refused then, because it gives out the signing key and must be logged first. Its line of a few hundred bytes may now
take the reserve down to a sixteenth. With less than that free on all nodes but one, it is still refused.

**Cost.** Up to four small calls for each probe, which may wait 0.5 s for them.

**Tests.** `a_node_lacks_room_just_while_fewer_than_two_spools_have_any` and `a_backup_is_logged_when_no_spool_has_room_for_a_question`.
Only the script that found it runs `/readyz` and `backup` on full disks.
