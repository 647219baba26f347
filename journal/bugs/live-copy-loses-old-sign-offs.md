# A copy of a running cluster's archive lost sign-offs from long before it

**Found by** an independent test of the operator's tools in 0.7.0, run by a model.

**How it showed.** The archive was copied in order of name, so its packs came before its record, and one explanation was made in between. After a restore from the copy, all 43 entries of two registers were gone.

**Cause.** A new entry goes into a copy of the last file of entries, and the ledger then forgot the file before. The copy's record named a pack that the copy lacked, and nothing named the pack that it had.
The forgotten pack was also deleted after ten minutes, so a slow copy could miss both.

**Fix.** The ledger remembers the files that the last 10,000 entries have replaced, and the archive keeps their packs. For a file that it lacks, `restore` takes the longest beginning that the archive or the backup has.
Only the entries after that are lost. The same holds if the newest pack has rotted. [The design](../losses-and-room-of-the-registers.md#earlier-files) has the other ways that were weighed.

By reading, a file that was attached a second time had the same fault, since the new copy replaced the old. It now stays where it is, unless it cannot be read or lacks copies.

**Cost.** Up to 10,000 more packs in the archive, each with up to 64 KiB of entries, and about 150 bytes of the ledger for each.

**Left.** A copy during which over 10,000 entries are made can still lack one file's older entries. The backup then gives those that it has. `known_issue_an_earlier_file_is_forgotten_after_ten_thousand_entries` shows it.

**Tests.** `a_copy_of_the_archive_whose_packs_are_older_than_its_record_has_every_earlier_entry`, `an_extended_file_is_remembered_with_its_pack_though_it_is_no_longer_listed`,
`a_file_that_is_attached_again_stays_where_it_is` and `a_pack_with_an_earlier_file_of_entries_is_kept`.
