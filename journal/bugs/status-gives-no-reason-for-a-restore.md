# During a restore, the status did not say what it waited for

**Found by.** An independent test, run by a model, as a lead.

**How it showed.** `watermark` was null, and `ledgerproof status` said only that the cluster was being restored. The block that it must reach, and
the way on if a gap lasts, were only in the refusals of `/v1/watermark` and `/readyz`.

**Cause.** The status threw that refusal's message away.

**Fix.** It is in the field `restoring`, which the command prints. It is not in `stalled` or `problems`, whose metrics would raise an alarm for a
restore that is going well.

**Cost.** None.

**Test.** `a_restored_cluster_shows_no_lower_w_than_the_old_one_unless_that_is_allowed`.
