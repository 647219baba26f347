# A rotten entry of the record could outlive a `check`

**Found by** a script from an independent test of 0.5.0, which failed in one run of four on 0.7.0.

**How it showed.** An entry rotted in a bucket. The cluster ran for 100 s, `check` failed, the nodes were stopped, and `restore` could not read the record.

**Cause.** We found three faults by reading, and cannot say which that run met.

- The leader read eight entries every 30 s, and went on to new ones before it came back. A record that grew as fast kept it from ever coming back.
- `check` asked for a repair and returned at once, so a cluster that was stopped next had none.
- The request was a flag that a store cleared by listing the packs. If that came while the leader was busy, the record was never started anew.

**Fix.** A pass ends at the entry that was the last when it began, and takes about three minutes at most. `check` and `backup` wait up to 20 s for the repair. The ledger remembers the last request for good, and the record counts as sound only from a snapshot that has it.

**Cost.** With a bucket, up to 84 reads every 30 s in place of 8. By our estimate that is about $1.50 a month at Amazon S3's prices.

**Test.** `an_old_entry_is_read_again_within_minutes_however_fast_the_record_grows`, `a_cluster_that_is_stopped_right_after_a_failed_check_has_mended_its_record`, `the_record_starts_anew_even_if_the_stores_have_listed_the_archive_before_the_leader_looks`.
