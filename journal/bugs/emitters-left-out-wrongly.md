# A worker left the wrong facts out of its lists of emitters

Seen between machines: just after a backfill of 200M events, the background audit said of 1 of about 25 segments that "the holdings index does not agree with their
transfers". Every answer was right. The index was discarded, so holdings waited for seconds. No release had the fault.

A worker leaves out of a segment's lists what it has seen in an earlier block. The audit allows a fact to be missing, but one that is listed must be the segment's
earliest. Reading that code gave three faults. We do not know which of the first two raised the alarm.

| Fault | Effect | Fix |
|---|---|---|
| A contract gets its ID within a segment, so it has a fact of block 100 by address and one of block 200 by ID. The second was noted first. If another worker then noted block 50, the first was turned away. | The file listed block 200: true, but a false alarm | A segment's facts are reduced to the earliest before the shared table sees them |
| A page's dictionary may have a contract twice, and each entry showed the same sign. The array by ID could turn the first away and pass the second, before another worker's fact had reached the table. | The same | Sealing gives each sign of a listed contract once |
| The array by ID did not know the decoder version. If an ABI took over during a backfill, an event that the old version had skipped stood for one that the new version skips. | **A token could lack its `undecoded` mark**, if the new version decodes the earlier event. No answer was seen to | The array is emptied when the version changes |

The tests are `a_file_lists_its_earliest_fact_or_none_whatever_another_worker_notes_meanwhile`, `a_listed_contract_shows_each_sign_once` and
`an_event_that_an_older_decoder_skipped_does_not_stand_for_one_that_a_newer_skips`. The first is a race, so it can miss the fault but never fails without it.
