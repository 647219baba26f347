# Large reconciliations that began together were all refused

**How it showed.** Six of 1.9 million breaks each, sent to one node at once, all got 503 in two runs of six.

**Cause.** Each takes its memory break by break, so they reach the limit together. A refused one gave back its breaks at once. But its books stayed charged until its work had
stopped, and the others could be refused meanwhile.

**Fix.** `Account::try_grow` refuses one request at a time. The others may overdraw until that one has gone, so the last is refused only if it does not fit alone.

Waiting for the memory would not overdraw. But the charge is made on the threads that the refused request needs in order to stop.

**Test.** `of_requests_that_fill_the_budget_together_one_is_refused_at_a_time`.
