# Books with funds that were left out of the index never reconciled at a moving W

**Found by** an independent test of that day's changes to the stores and the holdings index, run by a model. It came with the fix of
[shared-wallet-exhausts-ingest](shared-wallet-exhausts-ingest.md).

**How it showed.** 40 funds shared the busiest wallet of 28 million events. A reconciliation with no block was told `not_ready` at all
of 62 tries over 373 s. At a fixed block it was answered after 122 s.

**Cause.** A long scan's sum was remembered only under its exact span, which ends at W. So each retry began again at block 0. One
fund alone escaped that, since it goes by stages and the holders remember its segments. A batch of funds does neither.

**Options.** Asking for each such fund alone would give it those stages, but read every segment once for each fund.

**Fix.** For each definition, a node notes the sum of certified blocks that goes furthest. A question about more blocks of a
definition that the index does not keep starts from that sum, and scans only the rest. The same books were then answered at a moving
W in 59 s, at the tenth try. In another run a fixed block took 56 s, and W then took 2.5 s.

**Cost.** About 3 MiB more of cache on a node. The first scan is as slow as before, and only the node that ran it remembers it.

**Not fixed.** A batch's scan that is too short to count as long is still not remembered, so each reconciliation repeats it.

**Test.** `books_of_left_out_funds_at_a_later_block_build_on_the_long_scan_before`.

**The same under an earlier decoder** (`old-decoder-books`). An independent test of the fix, run by a model, found no wrong answer in about 1,900 comparisons.
It showed that current funds under an earlier decoder version still began again at each W. No patch is coming for those either, but `recall` had its own,
shorter test of that. It and the planner now share `Order::will_be_patched`. The test is
`books_under_an_earlier_decoder_at_a_later_block_build_on_the_long_scan_before`.
