# SQL took whole tokens for base units

**Found by.** A model's reading of the code and the manual, for the list of known bugs. It had not been run.

**How it showed.** `sql --books` read `2500` as base units where `reconcile` refused the same file, because the chain showed
that whole tokens were meant.

**Cause.** The check of an assumed unit needs a comparison with the chain, and SQL made none.

**Fix.** Without `--unit`, SQL reconciles the books at its bound first, through the same function as `reconcile`. Books that
match the chain in neither unit, as those of a far earlier block may, are still taken as written.

**Cost.** One reconciliation for each such query, whose failures are then the query's. `--unit` saves it.

**Test.** `books_are_read_alike_by_reconcile_certify_and_sql` now expects the refusal on all three paths. It failed before
the fix, at an earlier check of dates.
