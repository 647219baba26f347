# W, versions and the signing secret after a restore or an upgrade

**Found by** reasoning, in the project's own record (K60 and K50). I had called them impossible to fix, and an independent review by a model found them
to be choices.

## W went back

**Cause.** A restored cluster waited only for its backup's W, and the old one had gone on. After `resolve-conflict` it waited for nothing.

**Fix.** No W is above the chain's newest checkpoint. So both now answer nothing until W is at a checkpoint that a node has since found to be the
newest (`ledger/src/restore.rs`). A dispute of checkpoints ends the wait, since W is then frozen.

**What it leaves.** If every endpoint is behind the old cluster's W, nothing can show that. [One that is behind](stale-endpoint-ends-restore.md) no longer ends the wait.

**Cost.** Answers wait for the blocks since the backup, and for an endpoint. A gap among those blocks would keep them waiting for good, and only an
operator can know whether the old cluster stood at it too. So both commands have `--allow-lower-watermark`.

**Tests.** `a_restored_cluster_shows_no_lower_w_than_the_old_one_unless_that_is_allowed` and
`a_ledger_that_went_back_is_restoring_until_w_is_at_a_checkpoint_that_a_node_found_the_newest`.

## The secret of 0.2.0 went on signing

**Cause.** Every node of that version had it in its ledger, and only a step of the upgrade replaced it.

**Fix.** A secret that the ledger holds in the clear signs nothing: a certificate gets 403 until an admin runs `keys rotate`. The cluster does not rotate
by itself, since those who verify certificates must be given the new key.

**Test.** `every_released_data_folder_opens_and_gives_the_same_answers`.

## A version's number named other content

That has [its own page](lost-versions-numbers.md).
