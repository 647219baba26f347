# Grouping sets had one key where PostgreSQL has two, or two for its one

**Found by** the random queries of `twins.txt`, compared with PostgreSQL. The case of parameters is from an independent test of
the binder, run by a model, before any release had it.

**How it showed.** In `rollup (k, k::bigint)`, where `k` is a `bigint`, subtotals had NULL where PostgreSQL has `k`. With `block /
$1` and `block / $2` as keys, and equal values for both, every row came twice and no subtotal had its NULL.

**Cause.** Which columns of a subtotal are NULL depends on which keys are the same. PostgreSQL drops a cast that changes nothing,
and keeps parameters apart. Here the cast stayed, and the parameters were filled in.

**Fix.** Both are refused (`plan/refusals.rs`). Keys are told apart before types are known and after parameters are filled in, and
no attempt was made to change that order for these two forms.

**Cost.** The key must be written once, in one way.

**Tests.** `keys_of_grouping_sets_that_postgres_would_count_otherwise_are_refused`.
