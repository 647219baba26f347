# One panic or one bad file stopped other jobs

**Found by** a model's review of 0.7.0's design, by reading. No input is known that causes any of the three.

**How it showed,** when each was injected:

- A panic in a merge or in a job of sums had already been kept from ending the process. But it still ended the whole task, with the node's other jobs and its planner, and the restarted task took the same job again.
- A merge of sums retried for ever if an input's directory was malformed, or its leaves disagreed with its header. Its inputs could be in no other merge meanwhile.

**Fix.** The runner catches a job's panic, gives up its lease, pauses that job alone and names it in `status`. Planners, and the reading and writing of first runs, catch theirs too. A merge of sums drops an input that is malformed in any way, and the planner builds it again.

**What stays.** A job of sums that fails everywhere still holds up a new ABI if it has over a sixteenth of that decoder's sums.

**Tests.** `a_job_that_panics_everywhere_is_named_and_holds_up_no_other`, `a_merge_that_panics_everywhere_is_named_and_makes_no_node_rest_and_later_ones_end` and `a_bad_file_that_is_to_be_merged_is_built_again`.
