# A tip that fell behind dropped blocks that it had saved

**Found by** the project's own runs: see [the tip](../tip.md). It was a documented limit of 0.3.0.

**How it showed.** One withheld event left a hole at the tip, and the blocks beside it were saved. Two checkpoints later all 64 went to
backfill, and their files were deleted. If the endpoint had meanwhile spoilt one of the saved blocks, that became a gap too.

**Cause.** Blocks below a hole cannot be told from orphans, so they cannot stay in the settled log. The ledger took that for a reason to
delete them, which assumes that an endpoint will serve them again.

**Fix.** They leave the log and stay listed, as salvage (`ledger/src/salvage.rs`), until backfill has stored those blocks. Backfill takes
a header or a block from there when the endpoints' stream lacks it. It does so only by a hash that the checkpoint signs, so an orphan
among them does no harm.

**Cost.** The ledger's state has one more field, and the files take room for as long as the gap lasts. The blocks are still absent from
provisional answers meanwhile.

**Test.** `blocks_saved_beside_a_hole_need_no_endpoint_after_the_tip_has_fallen_behind`.
