# The checker's test could lack the page that it doctors

**Found by** running the project's tests again and again on a busy machine.

**How it showed.** In one of two runs, `test_a_row_lost_or_repeated_between_pages` ended with `StopIteration`.

**Cause.** It needs a certified later page with over 20 movements. Questions are drawn by chance, and the recording waited only for later pages of other lists.

**Fix.** The recording waits for this page too. No assertion was changed.

**Cost.** Some more rounds of recording, now and then.
