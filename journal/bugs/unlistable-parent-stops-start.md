# A node could not start if it might not list its data folder's parent

**Found by** an independent test of leads that earlier tests had left, run by a model.

**How it showed.** Below a folder of mode 711, a node exited with `cannot create`, although its own folder was there.

**Cause.** Making a folder syncs its parent even if it was there already, and a sync needs the right to list.

**Fix.** For a folder that was there already, the sync is left out if it is not permitted. Any other failure of it still counts.

**Cost.** None.

**Test.** `a_node_that_may_not_list_the_folder_above_its_own_starts`.
