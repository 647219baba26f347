# Two removals in a row lost entries of the query log

**Found by** an independent test of 0.3.0, run by a model. Only the name of its finding was kept, so the case here is rebuilt from that.

**How it showed.** A question was logged on n4 and n5, and both stopped before the next collection. `nodes remove` took each of them
without force, and their spools were never read again, though both disks were whole.

**Cause.** A removal looked at stored files and not at spools. It also collected the log after the removal, when the removed node's spool
no longer counts, so a running node's entries were given up too.

**Fix.** The log is collected before the removal. The ledger refuses to remove a node whose spool has not been collected since another
spool was lost or removed. It also refuses to take one of a file's last two copies from a running node, so that removals alone never
leave a single one.

**Cost.** Of two nodes that died together, the second goes only by `--force`, even if they held no entries: the ledger cannot tell.

**Tests.** `two_removals_in_a_row_lose_no_entry_of_the_query_log`, and `the_last_holder_of_a_file_is_removed_only_by_force_and_w_stays`.
