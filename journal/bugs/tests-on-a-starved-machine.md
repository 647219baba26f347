# Tests that failed on a starved machine

**Found by** two runs of every check, at a load of over 100. Many copies on two cores repeated none of those failures. Reading each test for what a pause could change, and then putting a pause there, did.

| Test | Provoked by | Cause | Now |
|---|---|---|---|
| `the_audit_finds_a_patch_that_lacks_a_funds_legs` waited 120 s for rollups | A pause of 350 ms or more after each range | No wake-up was lost. The locator made four runs for two, so a merge was owed. The test's layout forbids merges for an hour, and it waited for one | In that layout, tests wait until every block has a run |
| `prepared_statements_are_charged_to_their_user` got 57P03 | `strace` delaying each `fdatasync` by 6 s | The query log rightly refuses an answer after 5 s without a sync. That has the same code as the refusal for memory that the test looks for | The log of those tests waits 180 s, so only memory can give that code |
| `an_archive_that_goes_back_is_noticed_after…` named a loss too many | | Most likely [a bug in the product](returning-witnesses-name-a-loss.md). But an answer does not wait for its third copy or its witnesses either, so those could appear after the round that was to remove them | Such tests wait until each node has its file |
| `known_issue_holders_go_back_to_images…` found the loss named, in 3 of 240 runs | 16 copies on three cores | The writer of a stopped node lived on in the test's process, and sent its mark to the restarted node | A stopped node is cut off from all |
| `two_removals_in_a_row_lose_no_entry…` was not refused, in 4 of 4 runs | Two or three cores of an overloaded machine | Not proved. Most likely n4 passed over n5 for being slow, so the log did not depend on n5. In the log's own rig, a writer that has passed over a frozen holder can indeed stop with it, and no loss is named | It asks until the log waits for those two nodes, and also demands that no loss is named at the end |

Reading found two more races in the query log's tests, and neither was seen to fail. `cp` of a spool fails if a witness renames its mark meanwhile, and one test counted rounds while a third copy could still be on its way.

With 48 of the `source` tests at once on two busy cores, `a_faulty_new_version_never_takes_over…` failed three times of three. That was [a bug in the product](compaction-starves-decoding.md).

**Not explained.** `sealed_keys_become_runs…` failed once in those runs, and its message is not on record. It passed three times on one core beside nine busy loops, once with its background threads at niceness 19.
A copy with the same waits and fewer look-ups passed 272 times with three on a core, and 76 times with random pauses of up to 21 s. Reading found no way for it to drop a key. The test is unchanged.
[`./run-tests`](../test-loop.md#a-share-of-the-cores-for-each-program) runs one test for each core.

**A second search** found no cause either. All 74 `source` tests passed in one run with 48 at once on two cores. Reading gave one lead, which was not tried. The test's locator cannot read events, so it waits in vain
if a segment's keys are dropped from memory. `take_due` drops keys that are sealed under any lease but a range's, as compaction's are, if it looks before their commit. A real node reads those from the store.
The two causes above that are only "most likely" stay unproved. Both tests pass with slow syncs.
