# `check` could pass a locator run that lacks an entry

**Found by** a review of the documented limits, by a model, and then shown by the tests below. No run that the product built is known to have lacked one.

**How it showed.** With one entry left out of a run of eight million, `check` was clean. It was also clean, in a run of any size, if
the run's pages were smaller than the segment's and the key was on a neighbouring one. A look-up would skip those blocks, and certify a short answer.

**Cause.** To bound its reads, the audit looked up only a sample of a segment's keys in a large run. It was content if a key led to any
block of the stored page, and passed over pages that two runs share.

**Fix.** For `check`, a worker reads each run once and adds up a hash of each page's entries. It compares that with the keys of just that
page's blocks, which it seals again if the stored pages are cut otherwise. If the sums differ, it looks up every one of the page's keys.

Looking up every key of every segment would read a large run once for each segment. The run's checksum in the ledger cannot serve either:
after compaction it differs from the stored pages' keys though nothing is missing.

**Cost.** At the first `check` after a start or a merge, each worker reads the whole locator, about 5 bytes an event, and keeps 32 bytes
for each page. That is not measured on a long chain. If a call runs out of time, its blocks are reported as not checked, and the next goes
on where it stopped. The background audit still samples, to stay at 1% of a core.

**Tests.** `the_audit_finds_one_missing_entry_among_millions` and `the_audit_finds_a_missing_entry_in_a_run_whose_pages_are_not_the_segments`.
