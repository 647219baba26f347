# The archive had the only copy of the query log

**Found by** a reading of the manual against the design's first invariant, by a model.

**How it showed.** With every node healthy, an archive that was lost or put back took the older log with it. The loss was named, but nothing else has those entries.

| Option | Why or why not |
|---|---|
| Files in the ledger, as 0.4.0 had | Repair, drains and scrubbing come free. But a round would need the leader, which the log must do without, and 4,300 files a day need merging again |
| Keep the spools for ever | Uncompressed, and with no way to tell which round they would mend |
| **Plain copies of the archive's objects on two stores** | The objects never change and their names are never reused, so a comparison of listings is all the bookkeeping |

**Fix.** `query-log/src/archived`. A collector reads its objects back and gives them to two stores before the spools let go. Any reader that misses an object in the archive fetches it from a store and puts it
back. One node compares all names after a store starts or is removed, and every six hours.

**What an independent test of the fix found,** run by a model. Each is mended.

- An idle cluster did not refill a lost archive, since only a round or a reader met the loss. My test had started the node after the loss, and a start compares anyway. The first node now watches the last slot.
- `check` passed after it had put the newest round back, since its own round did that before the count began.
- Seventeen damaged slots stopped the log, by a limit from the time when a slot held the entries.
- `log --user` had come to ignore case, but passed over 0.5.0's pieces by hashes of names in their own case. Those pieces are now read for any user.

**What it left,** until [the copies got a share and rules of their own](../query-log-copies.md). If no store has room, the spools are still emptied, since they would otherwise stop all questions. `status` and `check` then say so, until a store takes the copy.
A copy is never taken back, so a store's share does not shrink when others join. `cache_mib` does not count these files.

**Cost.** Twice the compressed log on the stores' disks, and a read and two synced writes for each object.

**Tests.** `any_object_may_be_deleted_or_damaged_and_a_backup_puts_it_back`, `a_lost_archive_is_filled_again_unasked`, `the_stores_copies_are_mended_from_the_archive`,
`an_archive_that_goes_back_loses_nothing_and_names_nothing`, `a_check_fails_once_for_any_round_that_it_has_put_back`, `every_slot_may_be_damaged`, `its_spans_may_have_any_user`.
