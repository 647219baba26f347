# Three tests of the store and the index failed now and then

**Found by** the project's own test runs on a busy machine. The product was right in each.

**How it showed.**
- In `copies_start_with_the_writer_and_spread_evenly_over_zones`, a1's file had no copy on a1.
- In `the_audit_finds_a_patch_that_lacks_a_funds_legs`, the last audit found nothing.
- The model with scattered files was refused a compaction that "crosses W", with seed 7, which is not a usual one.

**Cause.**
- A write passes over a store that takes a second to open its folder, or stalls. The rig wrote as soon as its stores had started. With
  syncs delayed by up to 1.2 s, the test fails in the same way.
- The compacted segment has every fund, so a worker retires the wrong patch. With a second's pause before the audit, the test fails.
- W now waits below a segment whose holders are down, and the model still took it to be at the end. Which
  nodes hold a file depends on the leases that came before it, and so on timing.

**Fix.** The store's rig waits until every folder is open. The tests of exact placement set `Config::slack`, which lengthens each time after
which a store is passed over: by 120 s, or by 15 s where the test waits out a silent store. The audit's test holds the patch's lease, and then
checks that the patch is retired. The model compacts each side of W apart. No assertion was changed.

**Cost.** None for a node, which has no slack. One test takes 15 s longer.

**Tests.** The first passes with syncs delayed by up to 7 s.
