# The checker judged only one reply for a page that was fetched twice

**Found by** an independent review of [a fix of the checker's tests](checker-test-drops-a-row-that-may-yet-come.md), by a model.

**How it showed.** A forged page passed if the record had another reply for the same cursor.

**Cause.** Pages were joined through a table with one reply for each cursor. `same_answer_again` compared the certified ones, and nothing judged a provisional one that another had replaced.

**Options.** Joining every reply with every other would multiply the walks by the repeats of each page.

**Fix.** Each reply with different rows, warnings or `next` gives a walk of its own. Equal ones are judged once.

**Cost.** None on an honest record.

**Test.** `test_either_reply_for_a_page_that_was_fetched_twice`.
