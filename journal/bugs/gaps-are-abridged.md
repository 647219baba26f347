# Long lists of gaps were abridged

**Found by** an independent review of 0.3.0, run by a model, as K53. The brief promises any gap by block, transaction and event.

**How it showed.** With 300 events withheld from one block, 256 were listed. Past 20,000 open reports, a whole range got one line.

**Cause.** Reports live in the ledger, which every node holds in memory, so they have a cap.

**Options.**

| Option | For | Against |
|---|---|---|
| Raise the caps | No new code | Any cap abridges. A window of 64 large blocks could need 57 MB in one commit |
| Store each full list as a file | It can be read while the source is down | A new kind of file to place, repair and collect. A source that is wrong everywhere would fill the disks with reports, and each probe that differs would write them again |
| Keep the caps, and examine the source again when a reader reaches a summary | No new state, no limit, and it costs only when somebody reads that far | It needs the source, and a page can take as long as fetching its blocks |

I chose the third. A gap is a fact about what the source serves now, so the source is where the full list is.

**What needed care.** If the source fails between two pages, the reader's cursor may be past the rows that the ledger has for that block.
The row that says "there are more" would then be skipped, and the list would look whole. So that row has the last place in its block.
A page makes at most 16 examinations, since a range that has healed gives no rows and could be read for ever. A node with only the
query role has no backfill threads and never tended its endpoints: my first version would have hung there, which I saw by reading.

My first run of the test listed 59,034 events where I expected 55,771. The list was right: I had forgotten the 30 unsettled blocks.

**Cost.** Those 59,034 rows took 1.9 s through the command line, in a test build. `status` still counts only what the ledger keeps. Faults
of unsigned blocks past 50,000 rows are still named only once a checkpoint signs them, since anyone can make up such a header.

**Tests.** `every_missing_event_is_listed_though_there_are_more_than_the_ledger_keeps`, `every_fault_of_a_block_with_hundreds_is_named_on_examination`
(an expected failure before), and `faults_that_cannot_be_named_have_a_row_that_no_cursor_passes_over`.
