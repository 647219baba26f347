# A refused change could read as made in the query log

**Found by** a reading of the fixes to the query log, by a model.

**Cause.** A change's note ended with no error however its request ended, and only a second entry told of a refusal. If that entry could not be written and the note's end then could, the log said that the change was certainly made.
We did not bring about that order on a running cluster.

**Fix.** The note ends with no error only after a success, or once the second entry has been synced.

**Test.** `the_note_of_a_change_says_no_success_unless_the_log_has_its_outcome` has a client hang up, after which nothing waits for the second entry.
