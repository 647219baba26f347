# A dispute that returns keeps a restored cluster below its undisputed blocks

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** `restore --dispute-resolved` ran with a backup from before the dispute, while one source still served the other branch. The new cluster found the dispute again, and froze with no W.
A period that had been closed below the dispute got 409.

**Cause.** Such a restore fetches the segment in which the dispute began, and waits for W to get back to its undisputed end. A dispute lets W rise only to a checkpoint that a backup names, and none named that one.
The frozen ledger then gave up the wait, and showed the lower W.

**Fix.** Both ends come from one function, for the limit on W and for the borders that merges keep. A second restore in that time keeps the wait if the end is undisputed.

**Test.** `w_gets_back_to_the_undisputed_blocks_although_a_resolved_dispute_returns`.
