# The time of day was taken to rise with the time

**Found by.** An independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `group by hour::time` over a subquery sorted by `hour` gave 49 to 65 groups for 24 hours, and `order by time::time`
was dropped.

**Cause.** DataFusion works out the order of an expression from its operands', and takes every cast between times to keep it.

**Fix.** A kernel of our own for that cast would have left DataFusion's other rules, such as that for `AND`, which looks wrong beside
NULL. So no order is derived at all: each computed result, key and side of an equality is wrapped in a call that promises none.

The first version counted on the wrapper having its operand's name. DataFusion names a sort key within an aggregate or a window in
another way, and those queries got internal errors until the names were kept by aliases.

**Cost.** A sort or a grouping by a computed value never uses the order of its input. Scans are ordered only by plain columns.

**Test.** `the_time_of_day_does_not_rise_with_the_time`, seen to fail. The generated
`the_order_of_a_subquery_changes_no_group_rank_or_sort_above_it` looks for more of the kind, but its default seeds miss this one.
