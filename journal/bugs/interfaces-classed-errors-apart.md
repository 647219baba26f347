# Each interface classed errors by itself

**Found by** a review of the code and an independent test of an audit's work, both run by a model. A test that compares the interfaces found the rest.

**How it showed.**

| Question | It got | It should get |
|---|---|---|
| A fund that met a limit, in SQL | 503 or `57P03`, which say to ask again | `limit`, as over HTTP |
| An unknown fund, in SQL or of `balances` | `invalid` or `not_found` | `unknown_fund` |
| A fund that was still being read, in SQL | `unavailable`, for which the command line waits less | `not_ready` |
| A certificate that is too large, or `balances` that needed too many calls | `invalid` | `limit`, as a package |
| A closed period with an `at` past both its end and W | "Ask later", although it would be `invalid` then | `invalid` |
| A summary of unexplained events from block 901 to block 800 | 200 | `invalid`, as the list of them |

**Cause.** The errors of holdings were classed in three places, and SQL's list ended in an arm for all others. The first case was mended when pages of movements got a limit on
memory, which SQL had to pass on. That was right, but it only added an arm, and left the three lists.

| Option | Why or why not |
|---|---|
| Keep the lists, and test that they agree | The test sees only the errors that it can provoke |
| A new crate with an enum of codes | `QueryError` already is one, and every interface reads it |
| Turn each error of holdings into a `QueryError`, once | Chosen |

**Fix.** `classify` does that, and `QueryError` gives the code, the status and the SQLSTATE. None of these matches has an arm for all others, nor has that of the ledger's refusals.
DataFusion's errors still have one, since that enum is not ours.

**Cost.** A program that took `invalid` for an unknown fund in SQL now gets 404 and `unknown_fund`. The SQLSTATE is the same.

**Test.** `every_interface_gives_the_same_rows_and_the_same_refusals` asks four kinds of question in five ways. It cannot provoke `not_ready` or `limit` without resting on time or memory.
