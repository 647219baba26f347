# A slow node keeps its job of sums, and is sent copies meanwhile

**Found by** [the fourth run at 11 billion events](../where-the-time-goes.md#the-fourth-run). It is open, and no fix has been tried.

**How it shows.** One machine lost about 60% of its CPU to its host. It had the last jobs of sums for three minutes, while 94 others were idle, and the last fund got `not_ready` until 476 s.
Its reads from sound stores took 10 to 13 s each. Meanwhile up to 88 nodes moved copies to even out the disks, and it received 100 MB/s of them.

**Cause, by reading the logs.** A lease is kept by any progress, however slow, and nobody runs a job of sums beside its holder. The balancing seems to pick the emptiest store, which the slowest worker is.

**To repeat it on one machine,** which we have not yet done: backfill on twelve nodes, and let one run a tenth of the time from the start, as `harness mixed --faults slow` does. Compare the time from W to the last fund's answer with that of a run in which the node is killed.
