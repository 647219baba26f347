# A second `unnest` gave the items of the first

**Found by** an independent test of 0.3.0, run by a model. Its script was lost, so the fault was reproduced from its description.

**How it showed.** `select unnest(array[x]), unnest(array[x::int])` gave `x` twice. So did two arrays that differ only in a
subquery or in brackets.

**Cause.** DataFusion works out each `unnest` once for each name, and its names leave out those parts.

**Fix.** [Numbers](group-by-cast-misreads-filter.md) are put on the operand of `unnest` too.

**Cost.** None.

**Tests.** `each_unnest_gives_its_own_items`, which fails with 0.3.0's planner.
