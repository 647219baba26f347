# A total of floats was rounded twice beside a distinct count

**Found by.** An independent test of SQL against PostgreSQL, run by a model.

**How it showed.** Legs that cancel exactly added up to 1.4e24 beside `count(distinct wallet)`.

**Cause.** An optimiser rule groups by the distinct value first, and then adds up each group's sum, which is a rounded float by then.

**Fix.** The rule is kept from aggregates that total floats. Sums of exact numbers and of intervals can be added up again with no loss.

**Cost.** Such a query holds its distinct values in a set.

**Test.** `a_total_of_floats_is_rounded_once_beside_a_distinct_count`, seen to fail.
