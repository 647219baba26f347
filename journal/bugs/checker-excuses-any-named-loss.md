# The checker excused named losses that the guarantees do not allow

**Found by** an independent test of 0.6.0, run by a model, whose own checker had the same fault.

**How it showed.** A log that lost [all its rounds](uncopied-round-takes-the-whole-log.md) named the loss from the start of time. In a scenario with an older archive, the checker would have passed that.

**Cause.** `--allow-named-losses` took any loss that covered the entry, and the harness gave it to every scenario in which the archive goes back.

**Fix.** A loss excuses an entry only if it has a start, and its cause is that disks were lost before the entry was archived. An archive that goes back excuses nothing, since the stores must put the log back.
[A patch](../patches/load.patch) does the same for the independent checker.

**Test.** `test_where_losses_are_allowed_one_excuses_only_its_own_time_and_nothing_that_was_archived`.
