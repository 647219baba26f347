# `status` lets the disks go before the query log is back

**Found by** an independent test of the core under recorded load, run by a model.

**How it showed.** After a lost bucket was made anew, `status` said `archived through W` with none of the log's 200 objects back. The manual lets the disks go then, which lost 135 of 200 questions.

**Cause.** Those words counted only blocks. An earlier fix had made the log come back unasked, and we took that for the whole bug. It came back one object at a time.

**Options.** The node that puts it back could report a problem meanwhile. But it notices the loss only at its next look, which can be after the blocks are back.

**Fix.** The step that mends the record also notes in the ledger that the log is owed. A node clears that once it has put back all that the stores have, with at most one of them silent. It sends eight objects at once.

**Test.** `a_mended_archive_is_owed_the_log_until_enough_stores_have_put_it_back`. It needs the new field, so it could not be run without the fix.

**A mistake on the way.** Snapshots of 0.4.0 are read by appending the defaults of later fields. Those now had the new field's bytes, which the old rules do not read, so every default after them shifted.
`a_log_of_0_3_gives_one_state…` failed, which we had not run before committing. The migration now writes the record's state as 0.5.0 did.
