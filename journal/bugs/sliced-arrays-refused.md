# Arrays that were built in slices are refused

**Found by** an independent test of the fixes to SQL, run by a model.

**How it showed.** An array of two texts over 9,000 rows got `limit` at 10 MB a batch, where the manual allows 64 MiB.

**Cause.** [Functions had begun to get their rows in slices](searched-text-ends-a-node.md). Each slice's list kept the whole buffer of its texts, which was then counted once for each slice.

**Fix.** The texts inside a list are compacted too.

**Test.** `lists_that_are_built_in_slices_are_charged_for_their_own_bytes`.
