# A node could not start on a read-only disk

**Found by** an independent test of the core, run by a model.

**How it showed.** A store was restarted on a disk that had gone read-only. It exited, and questions that needed its copies got
503.

**Cause.** A start had to remake `spill`, and to remove the file that founds the ledger, which a read-only disk refuses even if
the file is absent. It also synced folders that were there already.

**Fix.** The node starts without a folder to spill to, and tries it again twice a second. The other two steps accept a read-only
disk.

**Cost.** A query that must spill on such a node fails.

**Test.** `a_node_whose_disk_takes_no_writes_starts`, which uses file modes. The case of a read-only mount needs root, and was run
by hand.
