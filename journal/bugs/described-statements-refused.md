# Some statements with parameters could no longer be described

**Found by.** An independent test of SQL, run by a model.

**How it showed.** asyncpg was refused `percentile_cont($1::float8)`, `date_bin($1::interval, ...)`, a parameter as `lag`'s default,
`i + $1` in a recursive step, and `max($1)` with text. 0.3.0 answered them.

**Cause.** Giving each parameter one type put a second cast around it, and where a constant is needed only one was let through.
Every integer parameter was described as a `bigint`, too wide for a step whose first rows are `integer`. And `max` took its first
signature, a number.

**Fix.** An argument with a parameter in it is checked for being constant when it has its value. An integer parameter is described
with its own width. `min` and `max` make a parameter with no type text, as PostgreSQL does.

**Test.** `the_type_of_a_parameter_names_no_result_and_refuses_no_statement`.
