# A result with no alias did not have PostgreSQL's name for it

**Found by** an independent test of the binder, run by a model. 0.3.0 has the fault too.

**How it showed.** `select (time + interval '9 hours')::time from blocks order by time` was sorted by the column, where PostgreSQL
sorts by the result. A `NATURAL` join of two subqueries also compared their `extract(...)` and `floor(...)`, and lost its rows.

**Cause.** Such results were all named `?column?`. PostgreSQL names them after the construct or the type.

**Fix.** The binder resolves names by PostgreSQL's rule (`binder/implied.rs`). The heading that a client sees is still `?column?`,
so programs that read it keep working.

**Cost.** None.

**Tests.** `a_result_with_no_alias_goes_by_the_name_that_postgres_gives_it`.
