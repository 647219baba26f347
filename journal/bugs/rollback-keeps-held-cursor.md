# Cursors and statements outlived what ends them in PostgreSQL

**Found by.** An independent test of the clients, run by a model, and a reading of the protocol's specification (K67).

**How it showed.** A cursor `WITH HOLD` could be fetched after its transaction was rolled back, and a retry got `42P03`. The unnamed statement outlived
a simple query. A FunctionCall ended the connection. `ABORT`, `FETCH c`, `FETCH FROM c` and `RESET TIME ZONE` were syntax errors.

**Cause.** A cursor did not know which transaction had declared it. The others were left out.

**Fix.** A cursor notes how many savepoints came before it, until its transaction commits. So `ROLLBACK TO` and the failure of an implicit transaction remove it too.

**Not changed.** Closing a statement leaves its portals, as PostgreSQL itself does. `MOVE` is listed as not supported.

**Test.** `a_rollback_removes_the_cursors_that_it_undoes`, and the five tests after it.
