# The manual's route through `postgres_fdw` did not work

**Found by.** An independent test of SQL and the clients, run by a model.

**How it showed.** `IMPORT FOREIGN SCHEMA` failed with "there is no column adrelid". With a table declared by hand, PostgreSQL sent `sin` or
`bit_or` back, to be refused.

**Cause.** A system table with no rows had only the columns that a statement names with their table, and `postgres_fdw` names five bare. The
manual did not say how to keep a call in PostgreSQL.

**Fix.** `pg_attrdef` and `pg_collation` always have those columns. The manual shows the call on a subquery with `OFFSET 0`.

**Test.** `catalogue_answers_as_postgres_does` has the import's joins.
