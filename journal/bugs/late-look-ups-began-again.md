# A late look-up began again as a wide query

**Found by.** A load test on one machine, just after a backfill.

**How it showed.** A third of the look-ups of one transaction had no reply in 15 s. Others were refused with "your wide queries arrive faster than it can answer them", although nobody had sent one.

**Cause.** A small query that has given no row after a second is taken for costly. Its work is dropped, and it waits up to 60 s for one of the four turns of wide queries, on threads of the lowest priority.
That is meant for joins, series and recursion. On a busy node the second passes in waiting, so overload made every look-up run twice.

**A wrong guess.** We first blamed the locator, since blocks that it does not cover yet make a look-up wide by its plan. That can happen, but the same refusals came long after it had caught up.

**Fix.** A statement whose plan the cache of look-ups takes is no longer moved by the clock. It reads one table and under 500,000 rows, so its work is bounded.
Counting CPU time would cover small joins too, but their work is spread over tasks and nodes. They still begin again.

**Cost.** A look-up that waits for the bucket keeps a turn of the small queries. [The figures](../overload.md).

**Test.** `a_look_up_that_is_late_does_not_begin_again_as_a_wide_query`.
