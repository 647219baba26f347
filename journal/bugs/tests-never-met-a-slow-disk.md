# The tests no longer met a slow disk

**Found by** a model's reading of the history, for the list of known bugs.

**How it showed.** After a stalling disk had failed them, most tests' folders were moved into memory, where a sync takes no time. Only the ledger's `slow_disks` tests slowed syncs on purpose.
So nothing would have shown a fault that needs a slow sync and a second event, such as a crash or a restore.

**Fix.** Those tests replace the C library's sync. `.ci/slow-syncs` builds the same file as a library, and preloads it into any command. CI runs these again with 100 ms added to each sync: the tests of the ledger, the store and the
query log, the end-to-end tests of faults, and every short scenario. Their folders are in memory, so that the delay is the one asked for.

| Rejected | Why |
|---|---|
| A real disk beside a busy writer | Its stalls have no bound, and the query log rightly refuses an answer after 5 s |
| Delays injected by `strace` | It would be a second way, and the scenarios stop and kill the processes that it traces |
| 800 ms, as in `slow_disks` | One test makes a thousand writes in turn. The ledger's tests take seven minutes at 100 ms already |
| All end-to-end tests | They are CI's longest program without any delay |

**What it found.** [One fault of the product](starting-store-takes-repairs-that-do-not-fit.md). No limit or workload was changed.

**What failed at first.** The script only demanded that some sync of `ledgerproof` had been slowed. `source.toml` passed that with 88 syncs, where others had 15,000. Its clock faults set `LD_PRELOAD` anew, so
its nodes ran at full speed. The harness now adds to that variable, and each scenario must by itself show slowed syncs of the ledger's log.

**Cost.** The slowed tests mostly wait, and run beside the plain ones. The slowed scenarios run last and alone.

**Test.** The stages of `.ci/run` whose names begin with `slow_`.
