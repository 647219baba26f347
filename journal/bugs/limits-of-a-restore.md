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

## Still open: a version's number can name other content

A restored cluster gives out again the numbers that the old one used after its backup. Each answer names its versions' digests, a request may pin a
digest, and [a cursor does](cursor-names-too-little.md). But a bare `7` from a client of the old cluster and one from a client of the new are the same
request. There are two ways out, and I built neither:

- Refuse bare numbers of versions that came after the restore. That breaks, for good, every program that pins the number which it was just given.
- Never use a number twice. Nobody knows how many were used, and one backup may be restored twice, so a number would have to hold the time of its
  restore. All three registries count their versions by position, in the layout that 0.3.0 stored, and a decoder version is the number of its ABIs.
  So this needs a new stored form of each, and gives versions of a dozen digits.

The test is `known_issue_a_restored_cluster_gives_a_lost_versions_number_to_other_content`.
