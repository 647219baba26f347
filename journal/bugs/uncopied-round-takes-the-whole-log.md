# A round without a copy took the whole query log with the archive

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** The bucket was lost just as it acknowledged a round's slot. Or the disks were 93% full during one round, and the archive was lost later. After `set-archive` the log lacked that round's 12 questions, and all 36 of earlier rounds, which the stores had.

**Cause.** The collector ignored a failure to copy, and emptied the spools all the same. They then remembered only a round that nobody had. Slots have no copies, so nothing led to the earlier rounds.

**Fix.** The spools let go only of what the stores have, and remember only such a round. If they lead nowhere all the same, the collector asks the stores for their newest round.
`check` joins rounds that nothing leads to, which also brings back a log that 0.6.0 lost in this way. [The design](../query-log-copies.md) has the options.

**Tests.** `rounds_that_no_store_takes_stay_in_the_spools_and_outlive_the_archive`, `the_stores_alone_lead_to_the_log_if_the_archive_and_every_spool_are_lost`, `a_newest_round_that_has_lost_every_copy_takes_no_other_with_it`,
`a_piece_that_is_lost_before_it_has_copies_is_read_from_the_spools_again`, `a_check_joins_rounds_that_nothing_leads_to`.
