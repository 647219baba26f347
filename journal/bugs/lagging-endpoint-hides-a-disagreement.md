# A lagging endpoint hid that the signer had no quorum

**Found by** an independent test of the fixes to restores, copies and the signer, run by a model.

**How it showed.** Two endpoints finalized different blocks through 200, and the third was stuck at 70. W stood at 63 with a lag of 0, and `status --check` exited 0. 0.5.0 reported the disagreement.

**Cause.** Since [the fix for a lagging endpoint](one-endpoint-stalled-the-signer.md), the signer dropped the error once any lower checkpoint could be signed. Its reply could hold a checkpoint or an error, and here both are true.

**What I first thought.** To keep the error unless the lower checkpoint is new. But it would be new for one vote, so a cluster that asked two seconds later would never get it, nor any older one.

**Fix.** The reply has both: the checkpoint, and `no_quorum_above`. The cluster takes the checkpoint and shows the problem, and the signer logs what each endpoint said.
It does the same if one endpoint is two checkpoints ahead, one fails and the third is stuck, which 0.5.0 did not report either.

**Cost.** While a disagreement lasts, `status` reports it even if W follows the lagging endpoint.

**Tests.** `a_disagreement_is_shown_while_an_endpoint_that_lags_makes_a_quorum_below_it`, which fails without the fix, and `an_endpoint_that_is_stuck_does_not_hide_that_another_fails`.
