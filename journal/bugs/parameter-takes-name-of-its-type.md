# A parameter as a result was named after its type

**Found by.** An independent test of SQL, run by a model.

**How it showed.** With a date as `$1`, `select $1, n from d order by date desc` was sorted by the parameter, not by the column
`date`. 0.3.0 was right.

**Cause.** Each use of a parameter is cast to its type before names are bound, and a cast's result is named after the type.

**Fix.** A result that is only a parameter is named `?column?` before it is cast, as in PostgreSQL.

**Test.** `the_type_of_a_parameter_names_no_result_and_refuses_no_statement`.
