# A store that had just started took repairs that did not fit

**Found by** the second run of the store's tests with [slow syncs](tests-never-met-a-slow-disk.md).

**How it showed.** A nearly full store took a repair into the room that it keeps for new blocks. With 100 ms added to each sync, the test failed in 22 of 30 runs, and without that in none. Nothing was lost.

**Cause.** Until a store has listed its folder, it counts only the copies that the ledger lists there. Opening the folder syncs it, so on a slow disk a repair was already waiting, and was judged before the listing.

**Wrong guess.** That the disk's free room had grown during the test, whose margin for that is small.

**Fix.** A repair or a move waits up to a second for the first listing, and is otherwise refused and tried again. Listing before the store opens would have held up reads and new blocks too.

**Cost.** A store takes no repairs until its folder has been listed.

**Test.** `a_store_that_is_nearly_full_takes_new_files_and_refuses_repairs`, under `.ci/slow-syncs`.
