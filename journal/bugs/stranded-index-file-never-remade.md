# An index file on a dead node was never made again

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**How it showed.** A store was paused, and the other copies of its files were lost. After 150 s one file still had no copy that could be
read, and `nodes remove` refused, with the advice to drain a node that was down.

**Cause.** Segments and the locator's runs are made again when their holders have been down for 60 s. The holdings index made a file again
only when no copy was listed. Answers were right, since they pass over a file that cannot be read.

**Fix.** The index chooses its jobs from a state in which such files count as destroyed, by the same clock as ingest. The refusal
for a node that is down now says to start it or to wait.

**A wrong guess.** With the minute fixed, the model test of scattered files failed on a busy machine: its stores stay down for a number of
steps, and it compares the backlog with a count that knows no time. Its nodes now wait for ever, so it checks what it did before.

**Cost.** After an outage of all of a file's holders for over a minute, some files are made again that would have come back.

**Test.** `a_file_of_the_index_is_made_again_once_its_only_holder_has_been_down_for_a_minute`.
