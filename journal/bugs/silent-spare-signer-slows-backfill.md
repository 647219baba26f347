# A silent spare signer slowed a backfill and the tip

**Found by** an independent test of the fixes to endpoints and leases, run by a model.

**How it showed.** Two signers' nodes had pruned history, and the second signer was paused. A backfill of 6 s took 86. The tip was also late by 3 s every 33 s, ever since [every signer is asked](second-signer-is-never-asked.md).

**Cause.** The first signer said at once that it lacked the block. The second was then given 20 s before any header was brought, and again every 5 s. Its slowness was forgotten after 30 s, by the clock alone.

**Fix.** A signer that has been silent counts as unreachable until a probe in the background gets a reply. Never waiting for it again would have let a quick, stale signer drown a sound one that has come back.
Our first plan was to bring headers during the wait and to keep late replies, which would have mended two callers of five.
At first any reply ended the silence. An independent test put a proxy before the spare, whose slow 504 then delayed every block.

**Test.** `a_silent_spare_signer_is_only_probed`. `a_signer_that_was_silent_is_heard_again_beside_a_stale_one` guards the way back.
