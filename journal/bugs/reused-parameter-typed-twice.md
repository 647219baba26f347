# A parameter was typed anew at each use

**Found by.** An independent test of the clients, run by a model.

**How it showed.** With node-postgres, psycopg or asyncpg, `amount / 1e18 between $1 and $1 * 3 / 2` gave 0 certified rows where
PostgreSQL gives 1,735. `$1 <= $2` compared two blocks as text, and `date($1)` dropped the offset of a time.

**Cause.** A value with no declared type was pasted in as a quoted literal, which takes its type from its neighbours. Types were
inferred only for a statement that was described, from the finished plan, and were then not applied to the uses.

**What was weighed.** Reading the types off the plan needs a plan, and `t >= $1 and t < $1 + interval '1 day'` has none until `$1`
has a type. A plan also has `WHERE` before the results, and PostgreSQL reads them the other way round.

**Fix.** `plan/parameters` reads the bound statement in PostgreSQL's order, and the first use that asks for a type decides. That
is done once for a prepared statement, when it is first bound or described, and every use is then cast to the type. A parameter
that is text only because it met other parameters, and later meets a number or a time, is refused, as in PostgreSQL. A client that
was told no type may still send a fraction where an integer was inferred, and the parameter is then `numeric` at every use.

**Cost.** A statement with an undeclared parameter takes one more confirmed view of the ledger, and is bound twice. The inference
has its own list of the functions' result types, which a test holds against the table of supported SQL. A parameter that first
meets a float is a float, so it is refused where it later meets an amount.

**Test.** `a_parameter_has_the_type_of_its_first_use`, and
`random_statements_that_reuse_parameters_get_the_types_and_answers_that_postgres_gives`, which compares the described types too.
