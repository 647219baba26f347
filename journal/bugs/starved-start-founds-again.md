# On a starved machine the ledger is founded again and again

**Found by** the tests, while their machine's host took about 40% of its CPU time. Five failed that had passed half an hour before, on the same code.

**How it showed.** `a_voter_that_missed_a_cold_start_joins_without_the_archive…` and `five_members_restart_one_by_one…` each waited 120 s for a member to join.

**What is known.** We ran twelve copies of each on two cores, with `RUST_LOG=consensus=debug`. Either test should found two generations, and they founded up to ten. A new generation was
declared over within seconds, sometimes before it had elected a leader. Seven copies of the first test had not ended after 100 s. In the two that we read, the late voter had by then
missed several starts, and so needed the archive, which that test takes away. Every copy of the second passed, with all its writes.

**Status.** Open. Why a member gives a young generation up was not traced, nor whether that is new.

**The other three.** One test took a member's place in a list for its number, and is mended. `an_archive_that_goes_back_is_noticed_after…` named one loss too many.
`the_audit_finds_a_patch_that_lacks_a_funds_legs` waited 120 s for its rollups. Neither of those failed again when run alone, and neither is explained.
