# A query's warning depended on how far it had read ahead

**Found by.** An independent test of the clients and connectors, run by a model.

**How it showed.** The first hundred movements of a fund warned of a later negative balance in about one run of ten. A final query with `block <= 400` gained the warning once W passed such a balance.

**Cause.** The warning was set by any page that was made, before any filter or limit, and threads decided how many were made.

**Fix.** [The lists that count are fixed when the query is planned](../warnings-of-a-query.md), and each counts whole.

**Cost.** A query that stops early in a list of movements, other than by a bare `LIMIT`, now reads the rest for its warnings.

**Test.** `a_query_has_the_warnings_of_its_calls_however_few_of_their_rows_it_takes`.
