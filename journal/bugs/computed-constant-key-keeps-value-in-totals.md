# A computed constant key kept its value in totals

**Found by.** An independent test of the fixes to SQL against PostgreSQL, run by a model. The
[fix for constant keys](constant-key-nulls-equal-constants.md) brought it: 0.3.0 is right here.

**How it showed.** With `k` for `to_char(date '2024-10-13', 'YYYY-MM')`, `select coalesce(k, 'total') ... group by rollup (k)` had no row
called `total`. A window with `partition by` a constant key put the total among the details.

**Cause.** That fix took every expression with no column for a literal, and gave the key's number only to one result and to `grouping()`.
PostgreSQL 15 leaves alone only what its planner has worked out in advance, and a window's key that equals the group's is that key.

**Fix.** A key with `to_char` is found wherever it stands, and so is any constant key as the key of a window. Whether PostgreSQL works out another
computed constant in advance depends on the types of its operands, so one that is a key and is also repeated outside aggregates is refused.

**Wrong guess.** I first treated `ORDER BY` and `DISTINCT ON` like windows. PostgreSQL 15 takes a constant there for a constant.

**Cost.** That refusal. The message says to compute the value in a subquery.

**Test.** `a_constant_key_of_grouping_sets_is_null_in_totals_wherever_postgres_takes_it_for_the_key`.
