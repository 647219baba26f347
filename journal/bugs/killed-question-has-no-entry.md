# A question whose node was killed had no entry

**Found by** a model's reading of the known issues. It was documented.

**How it showed.** A statement ran for 3 s, and its node was killed. The log had no entry and named no loss. So it could never show the question that had ended a node.

**Cause.** The first record of a request was written when its answer began.

**Fix.** An HTTP question, and a query or `FETCH` on the PostgreSQL port, send an unfinished entry to their holders before any work on them. Nothing waits for it.
An entry's time is now that of its arrival. See [the design](../query-log-in-the-archive.md).

**What it leaves.** A node that dies within a network's delay of the arrival has sent nothing. A PostgreSQL statement is opened after it is parsed, and a prepared one when it is run.

**Tests.** `a_question_whose_node_is_killed_has_an_entry`, which was a `known_issue_` test, and `a_question_that_is_only_opened_outlives_its_node_under_its_last_name`.
