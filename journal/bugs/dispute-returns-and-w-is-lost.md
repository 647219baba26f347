# A dispute that returns keeps a restored cluster below its undisputed blocks

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** `restore --dispute-resolved` ran with a backup from before the dispute, while one source still served the other branch. The new cluster found the dispute again, and froze with no W.
A period that had been closed below the dispute got 409.

**Cause.** Such a restore fetches the segment in which the dispute began, and waits for W to get back to its undisputed end. A dispute lets W rise only to a checkpoint that a backup names, and none named that one.
The frozen ledger then gave up the wait, and showed the lower W.

**A first fix that was not enough.** We let W rise to the awaited end too. The ledger's test passed, since it cut its ranges there. The real cluster fetched one segment across that block, and W stands only between two.
So it now said 503 for good.

**Fix.** `restore` reads that checkpoint from the archive's page of records, with the function that `backup` uses. A comment had said that only a running cluster could. The first change stays for an archive that lacks the page:
no lower W is then shown.

**Tests.** `a_restore_finds_the_last_undisputed_checkpoint_within_a_segment` and `w_gets_back_to_the_undisputed_blocks_although_a_resolved_dispute_returns`.
