# Checks passed with nothing asked

**Found by** a run of `harness overload`, which passed a flood in which every measured question was refused (K79). The rest was found by
reading every judge for the same mistake.

**Cause.** A record passed if anything in it was right, and a right W counted. Each load begins by asking for W.

**Fix.** Each of these now fails.

| Check | Used to pass with |
|---|---|
| Any record of the harness | No query answered. A benchmark's load now goes on until one is |
| `harness overload` | No answer in a flood's second half; a hog whose own requests were refused as mistaken, or who had no wallets to ask about; logs in which no election can be seen |
| A load with wallets in its mix | No wallets, so that it asked for W in their place |
| `harness ageing` | A round with no latency, which counted as no growth |
| `harness run` and `check` | No second look at W, no refusal past W, no list of gaps, or no second count of records |
| `harness run --timed` | No lag that has a limit |
| `withhold`, `flip_bits` | No event that exists, in which case it now tries another block; no bit flipped |
| The checker | One part of a promise never judged, such as revoked tokens, another analyst's fund, one interface or one of its queries; only empty answers; late imports that got no reply |

So that chance fails no run, both judges ask these questions themselves once the faults have ended, and wait for the replies.

**Left.** The judges of a standing W pass if W never stands, and no short scenario makes it. The manual says so.

**Cost.** A few dozen more questions in each run.

**Tests.** `a_right_watermark_does_not_pass_a_record_in_which_every_query_was_refused`, `a_record_that_leaves_a_promise_untested_does_not_pass_in_full`,
`the_limits_on_time_are_not_kept_by_measuring_nothing`, `test_a_promise_is_not_kept_with_nothing_asked_or_no_reply` and
`test_a_promise_is_not_kept_with_a_part_untested`. Each was seen to fail with its part of the fix undone; the fourth once a late import with no reply
counted again as well. The benchmarks' and the faults' own guards have no test of their own.

**A fault of this fix.** It also gave the checker's older closing questions 120 s each, where a healed node had had 6 s. An independent review by a model
refused that as weaker. They have their 6 s and their shared deadline again, and only the new questions wait longer.
