# A review of the tests of 0.7.0

A reviewer who had written none of them, a model, read every test that was added or changed from 8e9c52ce to c7da2ef2, the patches of the independent scripts, and the product's changes beside them.
It only read: it built nothing and ran no test or script. It found no loss, no wrong answer and no broken invariant. Every patch in `mutations/` applies.

## The patches

| Patch | As strict? | Would it show its fault? |
|---|---|---|
| `cut-off-node-silences-alerts` | Yes. Only the pattern of a series changed, and one that matches nothing is no pass | Yes |
| `first-process-ignores-sigterm` | Stricter, since each signal must stop the node. The wait for SIGTERM is 5 s longer, as the stop is | Yes |
| `removal-strands-the-last-copies` | Yes. It still demands that the node has an only copy | Yes, if the fault returns. With the smaller files of 0.5.0 it would probably not get past its set-up |
| `whole-last-copies-are-deleted` | Stricter, since it now demands the same | Likewise. Both tell a file of events only by its size |
| `sql-corners` | Stricter, since the join must be answered | Probably. Nobody ran the join with its new limit on the faulty release. `tests/sql/corners.rs` has one like it with no limit |
| `load` | It keeps the checks of the four that it replaces, and adds many. It excuses a 503 for `period close` while a decoder is built, which is the product's design | Yes. Its three corrections are right |

Two flaws are left in `load.patch`. It raises I4 if a restore from a backup skips versions, which every restore now does, so the faults `restore` and `takeover` can give a false alarm.
And it records the run of `verify` without links, but does not judge it.

The other patches since 0.6.0 [had been reviewed](check-of-the-rules.md). Those of `logs-copies…`, `item-with-no-price…` and `pence-pass…` were read again, and each is stricter than its script.

## The tests

| Where | Find | Outcome |
|---|---|---|
| `store/tests/store/remote_tasks.rs` | A wait of 600 s for all its tasks left the default last resort untested | Mended |
| `end_to_end/stored/whole.rs` | A run until the first index file came before two kills, which could then miss their steps | Mended. It is a test of its own |
| `holdings-index/tests/sums` | With little room for replies, how a job is divided depends on which calls meet, and four tests count files | Mended. They have the default room, and a new test that counts nothing has little |
| `workpapers/src/log/tests.rs` | Two changes met, and it did not compile | Mended |
| A CSV export | It has no warning if a negative balance is read after its last row | A known issue |

No other changed test is looser, and none was found that depends on time, a race, a cache or a random seed. The tests that assert times run on a paused clock.
`a_run_is_written_before_it_is_full…` is deterministic but has no margin: it needs exactly 16 ranges, and one write for each.

Older tests were searched for what the new hedges and schedules could move. Those that count reads wait an hour before they hedge, those of the store's packs have slack that the hedge of uploads includes,
and the tests of a slowed endpoint assert only a least time. The end-to-end tests were searched for counts of packs, and not read whole.

That search missed a race which a full run then showed. A test of the holdings model noted the runs once no work was owed, but small merges are never owed, and one ended before its second look.
It now waits for those too, and is as strict. A second reading found the same race in `an_added_abi_lowers…` and `a_quiet_wallet_costs_a_few_reads`, which now have the same wait.

## The invariants

**A read is still linearizable when a member looks at the record for a mirror.** The member shares only a look that began after the call arrived, and the mirror calls after its round has begun.
The member answers only if its own generation wrote the last entry, and the mirror checks that entry against its own view. In every other case the mirror looks for itself, as before.

**A hedged upload reuses no name, and its pack is not collected early.** Further attempts set bits of the sequence number that no lease reaches, and keep the lease's epoch.
So the ledger can list such a pack for as long as the lease lives, and only the collector deletes it, afterwards. A pack that lost is never listed, and the next listing of the archive finds it.

## Two failures after the review

The fourth full run failed two tests that the first three had passed. `backfill_waits_for_memory_rather_than_read_its_legs_again…` never got under five runs. That count may depend on the order of merges, or a merge may have stalled, and the test is unchanged.
`entries_outlive_the_archive_and_then_every_disk` was refused its restore, probably because it killed its cluster before the archive had the end of its mending. It now makes a change first, as the other tests of mending do. Nobody else has reviewed that.
