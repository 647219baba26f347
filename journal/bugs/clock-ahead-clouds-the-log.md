# Entries by a clock that was ahead stayed the newest

**Found by** an independent check that set nodes' clocks years apart, run by a model. It was documented.

**How it showed.** That node's entries fell in the wrong period, and `log` showed them as the newest until their time had passed. None was lost.

**Cause.** An entry had its node's time, and pieces are sorted by it.

**Fix.** The collector cannot correct a time, since that is part of the key by which an entry's copies and its end are joined. So the node does
(`query-log/src/clock.rs`). It compares its clock with those of up to four others: at its start, every 10 s, and when its clock jumps against the
monotonic one. If most agree that it is over 2 s off, entries and periods of loss take their time.

**What it leaves.** Entries that are already stored keep their times. A node that starts with a wrong clock and reaches only one other cannot tell which
is right, and uses its own.

**Cost.** Four small calls a node every 10 s. The first answer after a start or a jump may wait up to 1 s for them.

**Test.** `a_node_whose_clock_is_wrong_or_is_set_logs_by_the_others`, which fails without the fix. It replaces a test that planted an entry of a
later day in a spool, and so had no clock to correct.
