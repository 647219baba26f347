# A revoked token went on fetching rows

**Found by** an independent test of the clients, run by a model. A later test of the operator's tools found the same of a download of
the query log (`revoked-admin-reads-later-log`).

**How it showed.** An analyst with an open cursor was removed while their node and one other were cut off. Ten more `FETCH` statements
were answered over 20 s. On a healthy cluster the first `FETCH` after the removal was answered in 9 of 400 tries. A removed admin's
download of `/v1/log` ran to its end, with questions that were asked after the removal.

**Cause.** Queries confirm a view as they pin their bound, and the token was checked against the node's own view on the assumption
that every statement does so. `FETCH`, a suspended portal and `SHOW` pin nothing. Over HTTP, only the replies to questions looked for a
revocation while they were read.

**Fix.** `Connection::check_token` confirms a view for every statement but those listed as confirming their own, so a new kind of
statement is safe by default. The end of a transaction is exempt: it gives nothing away, and a pool must be able to roll back without a
quorum. Every streamed HTTP reply now ends at a revocation. An admin's whole replies do not, since one of them brings that admin's new
token.

**Cost.** One confirmed read for each `FETCH`, `SET`, `SHOW` and `BEGIN`, and a second one for a query whose portal is described before it runs.

**Test.** `a_cursor_gives_no_rows_while_its_token_cannot_be_confirmed`, which gets a row from 0.3.0.
