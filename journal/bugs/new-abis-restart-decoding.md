# No decoder takes over while ABIs keep coming on a busy machine

**Found by** a recorded load with a slow archive, run by a model.

**How it shows.** With a debug build on two cores, the next decoder stayed at block 0 for 120 s, and `period close`, which now waits for it, got 503.

**Cause.** Upkeep has a niceness of 15. Its threads ran for 2 to 4 s and waited 72 to 108 s for a core, and each new ABI starts the decoding again.

**A wrong guess.** It first looked like a cost of reading copies back, since 0.5.0 did not show it. But that compared a debug build with a release build. With two release builds, the slowest take-over took 26 s against 7 s,
in one run each. Neither had [room kept for one decoding](compaction-starves-decoding.md).

| Option | Why or why not |
|---|---|
| Finish the version that is begun, whatever comes | It needs a new field in the ledger. Two ABIs in a row would cost two passes over history, and a version that never succeeds would block all later ones |
| Make all upkeep less nice | Questions would pay for merges that nobody waits for |
| **Begin again only when the number of waiting ABIs doubles** | It follows from the state. Each attempt has twice as long as the last |

**Fix.** `Decoders::next` is the newest version while up to four ABIs wait, and else the one with the first 4, 8, 16 and so on. Decoding, restoring and planning have threads of their own, at niceness 5.
That alone was not enough: a plan waited for its running jobs, so one starved merge kept the next plan from being made. It no longer does while a version is being built.

`period close` still wants every ABI, so it waits until they stop coming, unless it names a version.

**Cost.** More than four ABIs at once may take several passes over history. Decoding takes more of a busy machine from wide queries and backfill.

**Test.** `versions_take_over_although_abis_come_faster_than_history_is_decoded`, `history_is_decoded_for_a_new_version_although_compaction_gets_no_core` and, for the upgrade,
`what_0_5_had_decoded_for_the_newest_version_does_not_count_for_an_earlier_one`.
