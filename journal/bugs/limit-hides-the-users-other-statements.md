# A refusal for memory did not name the cursor that held it

**Found by** reasoning, when [refusals by the clock](refused-by-the-clock.md) were fixed.

**How it showed.** Beside its user's open cursor on a large sort, a query that fits by itself got `limit`, and was told to narrow itself.

**Cause.** A user's statements share one amount of memory, and a cursor keeps its part until it is read or closed.

**Options.** The query cannot be answered within that amount. To wait could last for ever, since a client often reads a cursor only after
the next statement's answer. To overdraw would give the user others' memory, and to end the cursor would fail a statement that did nothing wrong.

**Fix.** If other statements held an eighth of the user's memory on the node when it began, the refusal says how much, and what to do.

**Cost.** None. Memory that is held only on other nodes is not named.

**Test.** `a_refusal_for_memory_that_its_user_holds_elsewhere_says_so`.
