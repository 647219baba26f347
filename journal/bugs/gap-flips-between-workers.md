# A gap's report flipped between two workers' versions

**Found by** an independent test of this round's changes to ingest, run by a model.

**How it showed.** Two workers' endpoints withheld different events of one block. The listed position changed about once a second, and
the range was leased and fetched each time.

**Cause.** Since [several workers probe a gap](gap-probed-by-one-worker.md), each took the other's report for a change at the source.
Faults in different blocks under one checkpoint did the same.

**Fix.** A worker remembers the reports that it last committed, and holds its probes against those (`ingest/src/backfill/findings.rs`).
It forgets them when a worker goes down, whose reports would otherwise grow stale. Always keeping the least faulty report would
not do: it would stand after the source's fault had moved.

**What remains.** Each worker may replace the report once. The one that stands is true of one worker's endpoints, and another's may
serve the event that it names.

**Test.** `a_report_comes_to_rest_although_workers_find_different_faults_and_clears_once_either_is_mended`. It fails without the fix.
