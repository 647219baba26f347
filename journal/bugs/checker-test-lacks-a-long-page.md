# The checker's test could lack the page that it doctors

**Found by** running the project's tests again and again on a busy machine.

**How it showed.** In one of two runs, `test_a_row_lost_or_repeated_between_pages` ended with `StopIteration`.

**Cause.** It needs a certified later page with over 20 movements. Questions are drawn by chance, and the recording waited only for later pages of other lists.

**Fix.** The recording waits for this page too. No assertion was changed.

**Cost.** Some more rounds of recording, now and then.

**The cause that this missed.** An independent review by a model showed that each round gave its analysts the same seeds, so further rounds mostly repeated
the first one's questions. Each analyst now has a seed of its own. The test also doctors the last of two pages with one cursor, which is the one that is judged.
