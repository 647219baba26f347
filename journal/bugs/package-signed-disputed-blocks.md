# A new package rested on disputed blocks

**Found by** an independent test of the audit features of 0.7.0, run by a model.

**How it showed.** A row had settled after the period, in a block that was then disputed. The cluster still packaged its saved break and its certificate, and its own proof of the dispute rejected that package. Such a break could also be approved.

**Cause.** Only the period's last block was checked, and not the later ones in which a run or a certificate had looked for movements.

**Fix.** An included certificate's last block must be certified, with the same hash. A run that has looked at disputed blocks is marked, cannot be approved, and refuses the package while it is a fund's last. An earlier one gives a warning, since its breaks may not be left out. A run keeps how many disputes had been resolved, so the mark outlasts a resolution, which may have replaced its blocks.

**Cost.** After a resolution, runs that reached the disputed blocks must be saved again, even if the cluster's branch stood. They keep their sign-offs. That includes runs that 0.7.0 saved after a resolution, since they do not say so.

**Test.** `nothing_that_rests_on_disputed_blocks_is_approved_or_packaged` and `a_run_that_saw_disputed_blocks_must_be_saved_again_even_after_the_resolution`.
