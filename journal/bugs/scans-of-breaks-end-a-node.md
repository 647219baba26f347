# Scans of the table `breaks` ended a node, and outlived their queries

**Found by** an independent stress test of 0.7.0, run by a model.

**How it showed.** With 350,000 breaks, 48 analysts who counted them at once ended a node. So did one who asked again and again with a short time-out, and other users' sign-offs got no reply meanwhile.

**Cause.** A scan made all its rows while its statement was planned, up to 256 MiB that nobody was charged for. It did so in a task that a hang-up did not end, and held the registers' lock throughout.

**Fix.** A scan reads up to 4,096 breaks at a time, when the plan asks for them, and reserves 6 MiB first. It holds the lock for one step. The limit of 256 MiB is gone.
Pages, histories and packages had the same mistake on a smaller scale, since they were charged only once they had been built. They are now built under a meter.

In one run on a debug build, all 48 were answered three times, and the node took 0.9 GiB at most.

**Cost.** The planner no longer knows how many rows the table has.

**Tests.** `a_scan_of_the_breaks_reserves_its_memory_before_it_reads_and_ends_with_its_statement`, `a_scan_gives_each_break_once_in_small_steps_unless_a_loss_is_given_up_meanwhile` and `rows_are_charged_while_they_are_made`.
