# A wide query was refused for the memory that another held

**How it showed.** Two wide queries of one user share that user's memory. One could get `limit`, which tells the user to change the query, although it would be answered alone.

**Cause.** A part that did not fit was tried once more with no other part of its own stage. Other queries' parts ran on, and so did their steps on the node that was asked.

**Fix.** Such a part now waits for all of its user's parts on that node. A query that lacks room before its first row is run once more, by itself, if the
node was starting another wide query of that user meanwhile.

Trying every refused query again would double the time of those that are just too large. Waiting until the others have ended would hang a client that keeps one cursor
open while it asks the next question. So a query counts only until its first rows.

**Test.** `a_wide_query_that_lacks_memory_beside_another_is_run_again_after_it`. The wider wait of a part has no test of its own.

**What is left.** A query that is being read keeps its memory, and so do the shuffled rows of one that another node leads.
