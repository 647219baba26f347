# A start waited 20 s for a member that hung for the second time

**Found by** [an independent check of clients' records under faults](../independent-check-of-0.7.0-load.md), run by a model.

**How it showed.** Most voters restarted while one member was paused twice. Requests got 503 for 22 s, and for 6 s without the first pause.

**Cause.** Members wait for a silent one twenty times as long as the longest delay that they have seen, so that starved machines keep their generation. The late answer after the first pause counted as such a delay. So did a pause of the asking process.

**Fix.** A delay counts if two answers in a row have it, or if it is another member's only answer. A timer that is over a second late shows a standstill, after which each silence begins anew.

**Cost.** A starved member whose answers are late only now and then gets 3 s, unless the asking member's own timers are late too. Among machines that are slow throughout, the wait can still reach 20 s.

**Tests.** `a_member_that_stood_still_before_is_not_awaited_for_longer_when_it_hangs_again` and `late_timers_lengthen_the_wait_and_a_standstill_only_puts_it_off`.
