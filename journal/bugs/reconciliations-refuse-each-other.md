# Large reconciliations that began together were all refused

**How it showed.** Six of 1.9 million breaks each, sent to one node at once, all got 503 in two runs of six.

**Cause.** Each takes its memory break by break, so they reach the limit together. A refused one gave back its breaks at once. But its books stayed charged until its work had
stopped, and the others could be refused meanwhile.

**Fix.** With `Account::try_grow`, the first request to meet the limit may overdraw, up to one user's share, if others have taken its room since it began. So one always finishes. The overdraft is in no account, or
it would take the quarter that is kept for other users. The backstop still measures it.

**What failed.** We first refused one request at a time, and let the others overdraw until it had gone. Its unit test passed, and all six were still refused in 3 of 9 runs.
Uploads and the check before a turn refuse too, and those leavers were not counted. Choosing a winner does not depend on knowing every way to lose.

**Test.** `of_requests_that_fill_the_budget_together_one_can_finish`.
