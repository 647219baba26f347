# A spool whose folder had gone stayed out unseen

**Found by** an independent test of nodes and their disks, run by a model.

**How it showed.** A running node's `query-log` folder was removed. The node stayed ready and showed no problem, but took no entries. A clean stop of
another of the three nodes then refused every question.

**Cause.** Only a start made the folder. A spool that cannot be listed is silent, and a silent spool is given no entries.

**Fix.** The node makes the folder again, within a second or at the next listing. The spool then lacks its position, so it counts as a lost disk. Each
file keeps its own handle of the folder, so that syncs reach the new one. If the folder cannot be made, `status` shows that.

**Cost.** One more open file, and a look at the folder each second.

**Test.** `a_spool_whose_folder_is_removed_takes_entries_again_without_a_restart`.
