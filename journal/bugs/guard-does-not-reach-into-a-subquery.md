# A guard did not reach into a subquery

**Found by** the comparison with PostgreSQL that also found [the fault in `VALUES`](values-of-two-types-are-refused.md).

**How it showed.** `where k = 0 or exists (select 1 from q where n = 4 / k)` failed with "division by zero". So did a `CASE` around a
correlated value, and `k = 0 or 4 / k in (select …)`.

**Cause.** A subquery becomes a join, which evaluates it for every outer row, before the conditions around it.

**Options.** As one more condition of the subquery, the guard would be evaluated after the join's keys. NULL in place of `k` would make
`4 / coalesce(k, 0)` fail where it had not.

**Fix.** Each call in the subquery's conditions that reads the outer row and may fail is put in a `CASE` on the guards. It is NULL only for
rows whose result does not depend on the subquery.

**Cost.** A `CASE` for each such row. A guard is copied, so one that is long, may fail itself, or has a subquery or a total is not taken
inside. The manual says so.

**Test.** `a_guard_reaches_into_a_subquery`. Of 900 generated conditions, 73 went from an error to PostgreSQL's rows, and none to other rows or
from rows to an error. Two that PostgreSQL answers still divide by zero. In both, only the order of other subqueries spares it that.

This fix missed [guards inside a total](guard-in-a-total.md).
