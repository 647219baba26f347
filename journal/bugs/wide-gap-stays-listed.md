# The middle of a wide gap stayed listed once it was served

**Found by** an independent test of the core, run by a model.

**How it showed.** The endpoint lacked blocks 128 to 767, and then got 256 to 703. They were not fetched, and stayed in `gaps`.

**Cause.** A gap with no headers was probed only at its first and last 64 blocks.

**Fix.** Each probe also tries four windows between the ends, evenly spread, from an offset that changes with the round. Any one that is
served has the whole range fetched again.

**Cost.** Up to six windows of headers for each probe, in place of two. A single window in the middle of the largest range, of 1,024, is
found after 256 probes on average.

**Test.** `the_middle_of_a_wide_gap_clears_once_it_is_served`, which fails without the fix.
