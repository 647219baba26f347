# Beside a liar, brief false gaps were listed at the tip

**Found by** independent tests, run by models, which saw about 14 a minute, and later two in 45 s. It was known as K28.

**Cause.** The liar announces a true block first and serves it spoiled. The honest endpoint does not have it yet, and that counted as having
been tried. On three real nodes, with the honest endpoint 0.5 s late, 70 blocks were so listed in 40 s, and none after the fix. That the earlier
tests had no other cause is not proven.

**Fix.** If some endpoint answered without the block, its fault is listed only when a fetch that begins 3 s after the first finds it again
(`ingest/src/tip/faults.rs`). A fault that all endpoints share is listed at once, as before.

**Cost.** Beside an endpoint that is far behind, a true gap at the tip is listed 3 s later. If the honest endpoint is over 3 s behind, the
gap is listed, and is true for as long as it lasts: no endpoint serves that block.

**Test.** `a_liar_makes_no_gap_at_the_tip_although_the_honest_endpoint_is_a_block_behind`, which fails without the fix.
