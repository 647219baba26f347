# A silent spare signer slows a backfill (open)

**Found by** an independent test of the fixes to endpoints and leases, run by a model.

**How it shows.** Two signers' nodes have pruned history, and the second signer is paused. A backfill of 6 s takes 86.

**Cause.** The first signer says at once that it lacks the block. `Signers::at` then waits 20 s for the second before any header is brought, and again every 5 s.

**What to try.** Bring the headers while the others are still being asked. No fix has been tried, and no test shows it.
