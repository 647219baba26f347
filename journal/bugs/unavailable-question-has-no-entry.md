# A question that got 503 could have no entry in the query log

**Found by** an independent check of a record of clients' requests, run by a model.

**How it showed.** Under faults, 425 questions that got 503 had no entry and lay in no named loss. For 420 the token could not be confirmed, for 2 the
log could not be written, and for 3 no copy of a file could be read.

**Cause.** No 503 without `Retry-After` waited for its entry, so that a node that is cut off says so at once. That reason does not hold for a node which
has just reached the ledger. And the guarantee spoke of every refusal, though a node that reaches no other cannot log one.

**Fix.** A question whose token was confirmed waits for its entry, whatever it fails with. If two nodes cannot write it, the 503 says that instead. For the
other 422 no entry can be promised. The node still tries for 5 s, and the manual now lists the refusals that go out without one.

**Cost.** A node that is cut off in the middle of a question takes up to 5 s longer to say so.

**Test.** `a_question_that_fails_for_a_lost_file_waits_for_its_entry`.
