# A rehearsal that started late lacked files that had been merged

**Found by** a test of the archive's collector, which stood as a known issue in 0.5.0.

**How it showed.** The running cluster merged some segments, and deleted their packs ten minutes later. A rehearsal that had been written before the merge still listed them, and needed its source for those blocks.

**Cause.** A rehearsal reads the real archive's packs, and nothing told the cluster which.

| Option | Against it |
|---|---|
| Copy the packs | It doubles the archive, and no longer tests the real objects |
| Note the rehearsal in the record | A rehearsal must leave that alone |
| Delete nothing while `rehearsals/` has anything | One forgotten rehearsal would keep every small pack of the tip for good |
| Let the cluster read the rehearsal's record | It is under another key |
| **Let the rehearsal list its packs** | |

**Fix.** `restore --rehearse` writes the packs' names to `reserved` in its own prefix, under the real archive's key. The collector reads those lists before it deletes. Deleting the rehearsal frees its packs.
Operators handle that folder, so a stray name or a damaged list there is passed over. The archive's code panics on an odd name, since until now all names were its own.

**Cost.** A listing in each round that deletes, and a read for each rehearsal. A forgotten rehearsal keeps at most the packs of its day. While a list's reads are forbidden, no pack is deleted. A rehearsal that 0.5.0 wrote has no list.

**Test.** `a_pack_that_only_a_rehearsal_lists_stays_until_that_is_deleted`.
