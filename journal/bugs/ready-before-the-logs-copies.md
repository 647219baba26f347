# A new disk was ready before it had its copies of the query log

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** Three disks were replaced in turn, each once the last was ready. Then 297 of 302 rounds were on no store, and `status --check` passed. The bucket was lost 15 s later, and took 109 of 300 questions.

**Cause.** Readiness waited only for the store's files. The log's copies were made by the first node, seconds later, one at a time and always from the archive: 13 to 15 a second.

**Fix.** A store compares the copies itself as it starts, and is ready afterwards. It copies 32 rounds at once, from another store if one has them. `status --check` fails while any node knows of missing copies.
The same hole was open for a disk that goes back to an image, and for stores that are removed in turn. A restarted store now compares the newest folders, and a removal hands the copies on first.

**Tests.** `a_new_disk_is_ready_only_with_its_copies_so_all_may_be_replaced_in_turn`, `an_older_disk_is_ready_only_with_the_newest_copies`, `a_store_hands_its_copies_on_before_it_is_removed_and_stays_if_it_cannot`,
`a_new_disk_is_not_ready_and_status_fails_until_it_has_its_copies_of_the_log`.
