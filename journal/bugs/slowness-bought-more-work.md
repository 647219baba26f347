# Slow reads bought hedges and scans without limit

**Found by** a review of 0.7.0's design, by a model. It was reasoned, and not seen on real nodes.

**How it would show.** On overloaded disks, each late read and look-up is sent to other holders too. A read that runs out of time has its blocks scanned, and one unread file of sums has all of a question's funds summed from their legs.

**Cause.** Each caller counted its own hedges, and allowed more the longer they took.

**Fix.** [One retry budget](../retry-budget.md) on each node. Only the funds that an unread file has are summed directly.

**Cost.** While a node's disks are overloaded, a read waits longer for one that is also slow by itself.

**Tests.** `at_ten_times_the_capacity_nearly_nothing_is_done_twice`, `all_work_gets_round_one_slow_node_for_as_long_as_the_others_are_prompt`, `a_node_that_is_down_is_left_without_tokens` and `a_lost_file_is_summed_directly_until_it_has_been_built_again`.
