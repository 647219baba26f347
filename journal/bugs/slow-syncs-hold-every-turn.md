# With slow syncs, idle nodes refused most questions

**Found by** an independent test of 0.7.0 under load, run by a model.

**How it showed.** Every disk took 2 s to sync. Three nodes refused 85% of 100 questions a second as busy, and used a third of a core.

**Cause.** A question kept its turn while its entry in the query log was synced. Admission took that for costly work and gave only the least number of turns, though one sync carries any number of entries.

**Fix.** A question gives up its turn once its reply is made. A large reply, which keeps its turn while it is sent, pauses that turn for the sync. The reply is charged to its user's memory before the sync and not after it, so replies that wait for a slow disk are still bounded.

**Test.** `questions_that_only_wait_for_slow_syncs_are_all_answered`, on real nodes. It replaces a test of the turns alone, which could not see who held them.
