# The query log dropped a line that it could not parse, and named no loss

**Found by** a review of the code, by a model.

**How it showed.** Only in a test, since no release writes such a line. A spool's line with a right checksum and a renamed field was counted as archived, and the log called itself whole.

**Cause.** A stream's header is no entry, so the collector took whatever did not parse as an entry for the header. The import of old spools likewise took it for a line that a crash had cut short.

**Fix.** A line that is neither an entry nor a header is damage. The other copies are then tried, the lines after it are kept, and the period is named. In an old spool, a line that is whole JSON cannot have been cut short, and counts as damage too.

**Cost.** None.

**Tests.** `a_line_that_passes_its_checksum_and_is_no_entry_is_named`, `a_whole_line_of_an_old_spool_that_is_no_entry_is_named`.
