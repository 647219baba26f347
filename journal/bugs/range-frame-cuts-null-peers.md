# A `RANGE` frame saw only some of its NULL peers

**Found by.** An independent test of 0.4.0, run by a model, from DataFusion's history.

**How it showed.** Rows with a NULL key counted 5,951, 14,143, 22,335 or 24,775 peers, where each has 24,775.

**Cause.** DataFusion 55 took a frame that ends at `n PRECEDING` for complete at the end of a batch. The random queries had such frames,
but never more than one batch of rows.

**Fix.** [DataFusion 56.1](../datafusion-56.md). The random queries now also run with batches of three rows.

**Test.** `a_range_frame_has_all_null_peers_whatever_batches_they_are_in`, and the rule `framed` of `forms.txt`.
