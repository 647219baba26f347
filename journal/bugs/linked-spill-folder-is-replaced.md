# A start replaced a link at `spill` with a plain folder

**Found by** an independent test of leads that earlier tests had left, run by a model.

**How it showed.** After a restart, queries spilled to the data disk again, and nothing was logged.

**Cause.** A start removed the folder and made it again, as in [the case of a mount](mounted-spill-folder-stops-start.md).

**Fix.** The same. While the link leads nowhere, the node logs that and spills nothing.

**Cost.** None.

**Test.** `a_start_keeps_a_spill_folder_that_is_a_link_to_another_disk`.
