# A key that `DISTINCT ON` had twice shifted its results

**Found by** the random queries of `twins.txt`, compared with PostgreSQL.

**How it showed.** `select distinct on (1, 2) time::date, time::date, time` gave `time` as its second result. Other such queries
got an internal error, as did `ROLLUP (k, k)`.

**Cause.** DataFusion makes a grouping of `DISTINCT ON`, which has each key once, and then skips as many columns as there were
keys.

**Fix.** Repeated keys are dropped first (`plan/repeats.rs`). The binder writes out the sets of a `ROLLUP` or `CUBE` that has a
key twice.

**Cost.** None.

**Tests.** `a_key_may_be_given_twice`.
