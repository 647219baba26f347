# An open cursor or retrying clients could keep a node refusing questions

**Found by** a model's reading of [the backstop](uncharged-memory-ends-a-node.md), in an independent test of SQL.

**How it showed.** Only with a test's gauge, not on a real node. Once the node's own memory had grown to the first mark, it refused for as long as any request existed.

**Cause.** That memory was set aside only after 100 looks in a row with no request. An idle cursor is a request, and so, briefly, is a refused statement.

**Fix.** After 1,000 looks of unbroken refusal, the node sets aside the least that was resident and charged to nobody in that time. If a request
that it can end was there throughout, the memory may be that request's. Then the marks move but the allowance does not, so further growth still ends it.

**Cost.** Such a node refuses for about 20 s first. A request that holds much uncharged memory for that long narrows the margins until it frees it.

**Not a fault.** The same reading noted that `grow_to` ignores the limit for all users. It charges memory that is in use already, and any second user
may take the last quarter anyway. Stopping at that limit would refuse the same work, and would count too little once the first user left.

**Tests.** `an_open_cursor_does_not_keep_a_node_refusing_and_does_not_raise_its_allowance`, `clients_that_retry_do_not_keep_a_node_refusing`,
`what_users_are_charged_for_is_never_set_aside_by_a_long_refusal` and `what_is_in_use_past_the_limit_for_all_still_counts_when_others_leave`.
