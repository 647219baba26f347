# A node could not start with another disk mounted at `spill`

**Found by** an independent test of leads that earlier tests had left, run by a model.

**How it showed.** The node exited with `Device or resource busy`, and named no path.

**Cause.** To clear the folder, a start removed it and made it again. A mount point cannot be removed.

**Fix.** A start removes only the subfolders that earlier processes made there. Emptying it would have deleted whatever else an
operator keeps on that disk. A running node locks its subfolder, so nodes may share a disk.

**Cost.** None.

**Test.** `a_start_clears_the_spill_folder_without_removing_it` and `only_the_parts_that_nobody_uses_are_removed`.
