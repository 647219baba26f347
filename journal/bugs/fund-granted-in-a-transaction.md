# A fund that was granted during a transaction was answered under the old digest

**Found by.** An independent test of the clients and connectors, run by a model.

**How it showed.** An analyst with an open transaction was given a second fund. The same sum over all their funds then grew, under the same final notice. A minute later the transaction was told that another history had replaced its block.

**Cause.** A transaction kept its stamp, whose digest covers the user's funds, and took the user anew for each statement. When it found its block in a newer view, the digest differed, and any difference counted as a fork.
Even a single statement read its user from a later view than its digest.

**Fix.** The user is read from the snapshot's own view, and is kept with the bound. Today's rights are still checked for each statement, so a lost right ends the connection as before.
Ending the transaction was the alternative. psycopg and ADBC always have one open, so each grant would have failed somebody's next query.

**Cost.** A new fund shows only after `COMMIT`.

**Test.** `a_fund_that_is_granted_during_a_transaction_waits_for_the_next`. It does not wait for the minute after which a view is taken anew.
