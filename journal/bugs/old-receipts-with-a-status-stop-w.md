# True receipts from before Byzantium stopped W

**Found by** an independent test of the Ethereum connector, run by a model.

**How it showed.** A node sent `status` beside `root`, and the block was a gap. With a node that sends no `root`, nothing told the operator why.

**Cause.** The status was always preferred. Always preferring the root would be wrong too, for a node that adds one to later receipts.

**Fix.** If both are served, the header's receipts root decides (`json/receipts.rs`). Receipts with no root cannot be proved at all. If they do not match a header that may be from before Byzantium, the gap says so, and the manual names such nodes.

**Cost.** Those blocks' receipts are hashed twice. A false log in such an early block gets the same reason, since a header does not show which side of Byzantium it is on.

**Tests.** `the_header_decides_between_a_receipts_status_and_its_root` and `old_receipts_with_no_root_are_refused_with_the_cause`. Both fail without the fix.
