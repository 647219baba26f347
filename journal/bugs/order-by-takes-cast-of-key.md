# `ORDER BY` took a key of the grouping that only looked like its own

**Found by** an independent test of 0.3.0, run by a model. Its script was lost, so the fault was reproduced from its description.
A test of the binder added subqueries and brackets.

**How it showed.** `select v::text from a group by v::text, v order by a.v` was sorted as text. `order by k > (select B)` was
sorted by the key `k > (select A)`.

**Cause.** DataFusion matches each part of a sort key with the results by name, and its names leave out casts, brackets and the
bodies of subqueries.

**Fix.** [Numbers](group-by-cast-misreads-filter.md) make the name of each computed key one that no other expression has.

**Cost.** None.

**Tests.** `a_sort_key_is_not_taken_for_a_key_of_the_grouping_that_looks_like_it`.
