# A random test wanted enough legs of each account

**Found by** a run of the accounts' unit tests, in `runs_and_merges_of_busy_accounts_give_their_legs`. Four copies of it then failed twice in 45 s, so CI would have met it.

**Cause.** The test was out of date. A read for legs may end early once it has `at_least` of them. The accounts of one read had come to share that end, since a fund can use no leg past the lowest one.
The test still demanded that number of each account by itself. No leg was wrong or missing.

**Fix.** The test now demands that a read ends early only where one of its accounts has that many legs. For a read of one account that is the old demand. One failing seed is a test of its own. A second reading, made without sight of that change, arrived at the same check.
