# A down store's part of the query log got no new copy

**Found by** reading. It was a known issue of 0.7.0.

**How it showed.** However long a store stayed down, its objects had one store's copy and the archive's, until somebody removed it.

**Cause.** That was a choice. A third copy takes room in a share that gives way by age, and nothing took it back when the store returned.

**Fix.** Both objections now have an answer. After 22 s, as for files, the other stores get copies that stand in, and take them only in free room, since the copy that would give way may be an object's last.
A comparison that finds three copies has the last in the draw removed, after it has read the other two whole, and the store has read the archive's. Every node draws alike, so two comparisons at once spare the same copies.

The first node compares, and may itself be the one that was cut off. It then sees no change when it is back. So the node that made the copies also compares when the store returns.

**Cost.** An outage of over half a minute copies that store's part of the log, and its end reads that part three times more.

**What is left.** A full share has no room for a copy that stands in.

**Tests.** `the_part_of_a_store_that_stays_down_is_copied_again_until_it_is_back`, `a_copy_that_stands_in_for_a_down_stores_pushes_no_other_out`.
The second passed without the fix at first: its helper restarted a node whose disk still counted as new, and a new disk fetches copies regardless.
