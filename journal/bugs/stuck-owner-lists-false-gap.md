# An owner whose endpoint had stopped listed blocks that others could fetch

**Found by** an independent test of this round's changes to ingest, run by a model.

**How it showed.** Each worker had its own endpoint, and that of the tip's owner stopped. Nine blocks were listed as missing for about
2 s, although the other two endpoints served them.

**Cause.** [The fix for unserved signed blocks](signed-block-unserved-no-gap.md) took any branch that ends below a checkpoint for a hole.
It listed the blocks after 3 s, and the tip changed hands only after 4 s.

**Fix.** An owner none of whose endpoints has announced the checkpoint is only behind, provided that another node's has and another worker's
may have. It lists nothing and gives the tip up after 0.4 s, so that the next owner can list a real hole within 5 s of the checkpoint.
Handing on before every listing was no way out: with one endpoint for hundreds of workers, a real gap would wait for them all.

**Cost.** Each such owner delays the listing of a real hole by about a second.

**What remains.** A worker still lists a block that its own endpoints spoil or leave out although they have passed it, without asking
other workers. So does backfill if its endpoints are behind. Such a gap clears when another worker has its turn.

**Tests.** `an_owner_whose_endpoint_has_stopped_lists_no_block_that_other_workers_can_fetch` and
`a_block_that_nobody_serves_is_listed_alone_and_within_5_s_although_the_owners_endpoint_has_stopped` fail without the fix.
`signed_blocks_are_listed_if_every_workers_endpoint_has_fallen_behind_them` guards against listing too little.
