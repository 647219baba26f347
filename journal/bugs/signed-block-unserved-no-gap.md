# A signed block near the tip that nobody served was no gap

**Found by** an independent test of the core, run by a model.

**How it showed.** The endpoint left out one block. The checkpoint above it was known, W stood 64 blocks behind, and nothing was listed
or stored until the next checkpoint.

**Cause.** The tip's owner read headers only upwards, so its branch ended below the block, and it had nothing to report on. It also took a
block whose header alone was served for an orphan, even if a checkpoint signed it.

**Fix.** When its branch has stayed below a checkpoint for 3 s, the owner reads headers down from that checkpoint, as backfill does. It
stores the blocks that they sign and lists those between (`ingest/src/tip/holes.rs`). A branch that those headers refute is no longer followed,
or the two would roll each other back. An unserved block is listed if it is signed.

**What remains.** Blocks above that checkpoint wait for the next one. So does the listing, if every endpoint answers the owner's requests
for headers with an error, since it then has no branch at all.

**Tests.** `a_signed_block_at_the_tip_with_no_header_is_listed_and_those_above_it_are_stored` and
`a_signed_block_at_the_tip_of_which_only_the_header_is_served_is_listed`. Both fail without the fix.
