# A constant key of grouping sets made equal constants NULL

**Found by.** An independent test of SQL against PostgreSQL, run by a model. 0.3.0 has it too.

**How it showed.** `select 100 as label, token, count(*) * 100 ... group by rollup (label, token)` had NULL for its grand total.
With `0 as label` and `having count(*) > 0`, the total's row was missing.

**Cause.** DataFusion replaces each expression that equals a key by that key, which is NULL in a total. PostgreSQL does so with no constant.

**Fix.** A constant key gets a number of its own, which it shares only with the result that it is and with `grouping()` of it.

**Cost.** None known.

**Test.** `a_constant_key_of_grouping_sets_leaves_equal_constants_alone`.
