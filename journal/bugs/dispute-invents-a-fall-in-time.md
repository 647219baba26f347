# A dispute invents a fall in time

**Found by** an independent test of the fixes to endpoints and leases, run by a model.

**How it showed.** In a dispute on Ethereum, questions by time were refused even for undisputed blocks.

**Cause.** A segment's first time was compared with the last time of the segment below, though that was of the other history.

**Fix.** Only a block's own parent counts.

**Test.** `the_times_of_two_histories_make_no_fall`.
