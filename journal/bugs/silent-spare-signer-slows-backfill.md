# A silent spare signer slows a backfill (open)

**Found by** an independent test of the fixes to endpoints and leases, run by a model.

**How it shows.** Two signers' nodes have pruned history, and the second signer is paused. A backfill of 6 s takes 86.

**Cause.** The first signer says at once that it lacks the block. `Signers::at` then waits 20 s for the second before any header is brought, and again every 5 s.

**What to try.** Bring the headers while the others are still being asked. No fix has been tried.

A silent spare also delays the tip by 3 s every 33 s, which is new since [every signer is asked](second-signer-is-never-asked.md). One that was slow is waited for again after 30 s.
Never waiting again would let a quick, stale signer drown a sound one that has come back. Its late replies should be kept for the next poll instead.

**Test.** `known_issue_a_silent_spare_signer_is_waited_for` shows the second case.
