# All of a file's copies could be in one zone

**Found by** reading each place that chooses or drops a copy, by a model.

**How it showed.** In four ways, each of which left a file to be lost with one zone:

- A write ranked a suspect store below any other, so after stalls in two zones it put all three copies in its own.
- The ledger counted a commit's copies and not their zones, and the leader's rule of sparing the last two writable stores could leave two of one zone.
- A drain dropped a file's only copy outside a zone, if the only store that could take its place was inside.
- `nodes remove` did the same.

**Cause.** Zones were a preference in placement, and no rule.

**Fix.** [One rule](../zones.md#where-copies-may-be) in the ledger, which writes, complaints, commits, drops and removals all ask.

**Tests.** `a_write_waits_for_a_second_zone…`, `a_drain_never_leaves_a_file_in_one_zone`, and `zones.rs` in the ledger's tests.
