# Entries by a clock that was ahead stay the newest

**Found by** an independent check that set nodes' clocks years apart, run by a model. It is documented.

**How it shows.** That node's entries fall in the wrong period, and `log` shows them as the newest until their time has passed. None is lost.

**Cause.** An entry has its node's time, and pieces are sorted by it.

**Still open.** No fix was built. The collector cannot correct a time, since that is part of the key by which an entry's copies and its end
are joined, in different rounds. Each node would have to take its time from a majority's clocks.

**Test.** `known_issue_an_entry_by_a_clock_that_was_ahead_stays_the_newest`.
