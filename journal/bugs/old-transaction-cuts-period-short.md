# An open transaction certified more than it held

**Found by.** An independent check of a record of clients' requests against the promises, run by a model.

**How it showed.** In two ways, over the PostgreSQL port, where psycopg opens a transaction by itself.
- After the transaction's first minute, a period that ended past its bound was no longer refused. Its total was cut at the bound.
- After a conflict of checkpoints, its statements were still certified through disputed blocks (`transaction-certifies-disputed-blocks`).

**Cause.** After a minute the transaction finds its block again in a newer view, and limits were judged against that view's W. Within the minute
each statement confirmed the ledger, and then looked at nothing in it.

**Fix.** The transaction keeps the W of its first query. Each statement fails with `40001` if the confirmed ledger disputes its bound.

**Cost.** One more confirmation of the ledger each minute.

**Test.** `a_transaction_never_certifies_more_than_its_bound_holds`.
