# The query log called a refused question answered

**Found by** an independent test of the core under faults, run by a model.

**How it showed.** With every sync taking 2.8 s, about a third of the questions that got 503 stood in the log with a block and no error.

**Cause.** An entry is written as answered before the answer is sent. If that write was too slow, a second line corrected it. But the writer gave that line up after 5 s like any other, while some holder had synced the first.
By reading we found the same for a client that left during the write: no correction was made at all.

**Fix.** The correction is now a retraction, which the writer keeps until two holders have it or a round has taken it. A collector gets the waiting ones with the writer's report, so a reading shows the refusal even while no disk takes a line.
A request stays open until its answered line counts, so any other end retracts it.

Two other ways were rejected, by reasoning.

- Writing every entry as `unfinished` first, and its end after the answer, never claims too much. But it costs a further line for each question, and every crash would then show answered questions with an error.
- Leaving the correction among the writer's pending lines is simpler. But each new stream repeats all of those, five times a second, on whichever disk still works. So retractions wait apart, and only the shortest is tried until it succeeds.

Their memory is bounded without dropping any. Past 1 MiB, an entry is written as answered only after it has counted as `unfinished`, so failing disks cause no more of them.

**Cost.** None while the disks work. A second sync for each question while over 1 MiB of retractions wait.

**What is left.** If the node dies before a spool or a round has the retraction, the entry says answered. So does that of a question whose node dies between the sync and the answer. No order of a write and a send can rule out both that and an answer with no entry.

**Tests.** `a_refusal_that_no_spool_takes_goes_into_the_next_round`, `a_refusal_reaches_the_spools_once_they_take_lines_again`, `while_many_refusals_wait_no_entry_is_written_as_answered_on_trial`, `a_client_that_leaves_while_its_entry_is_written_has_had_no_answer`.
