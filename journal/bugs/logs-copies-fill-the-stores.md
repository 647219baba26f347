# The query log's copies filled the stores, and W stopped for good

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** One analyst sent 540 statements of up to 1 MB to nodes with disks of 100 MiB. Each store then had 78 MiB of the log and 1 MiB of blocks. Copies that were deleted by hand were fetched again.

**Cause.** A copy could take all room down to the ledger's reserve, and none was ever dropped. Nothing limited what one user adds.

**Fix.** The copies have a tenth of each disk, in which the oldest give way, and `status` says so. Each user has a daily allowance for long texts. [The design](../query-log-copies.md) has the options.

**Tests.** `the_oldest_copies_give_way_and_are_not_fetched_again_until_there_is_room`, `copies_over_the_share_go_only_once_the_archive_is_seen_to_have_them`,
`past_the_allowance_a_users_long_requests_are_refused_and_cut_and_no_others`.
