# One made-up header made four billion rows of gaps

**Found by** an independent test that followed up earlier leads, run by a model.

**How it showed.** An endpoint added a tip block whose header claimed 2^32 - 1 events, and served none. SQL's `gaps` was refused,
`ledgerproof gaps` did not end, and a late page of `/v1/gaps` kept a core busy after its client had gone.

**Cause.** The tip's owner listed every event that a header called for, though nothing signed the header. And a page of gaps made and
dropped every earlier row of its block.

**Fix.** Reports on unsigned blocks have 50,000 rows in all. A block that does not fit gets one row, and its exact list once a checkpoint
signs it (`ingest/src/tip/faults.rs`). A page counts the rows before its cursor without making them.

**What I first thought.** To refuse headers that claim more events than 256 MiB can hold. That still allows nine million rows for each of
192 blocks.

**Cost.** If every endpoint leaves out over 50,000 events above the last checkpoint, the rest are named later, when they are signed.

**Tests.** `an_unsigned_header_that_claims_billions_of_events_makes_one_row`, which fails without the fix, and
`a_page_of_gaps_begins_at_its_cursor_however_many_rows_come_before`, which would have to make 400 billion rows without it. The first replaces a test that allowed
as many rows as a block has bytes.
