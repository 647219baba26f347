# One busy wallet in hundreds of funds ended the worker at every start

**Found by** an independent test of earlier testers' leads, run by a model.

**How it showed.** One wallet, in about a fifth of all transfers, was in 900 funds. The worker passed its 5 GiB before its first
commit, at every start, and W never came. Importing that file into a running cluster did the same, after the import had exited 0.

**Cause.** The index has a posting for each leg and each fund that owns its wallet, then or later. All of a segment's were made at
once, and a patch gathered those of 64 segments.

**Options.** Making them in batches would bound the memory, but the files would still be hundreds of times their usual size, and
fill the disks. Leaving out every fund that shares a wallet widely would take the index from funds whose common wallet is quiet,
for which it works well. Refusing the file would not help a cluster that has it already.

**Fix.** The postings are counted before any is made. Four claims on a wallet are free, and events may count 524,288 times for
further ones in one segment, or in one call of a scan. Beyond that:

- Ingest commits the segment without its file, so W goes on.
- The job that makes that file, or a patch, has the ledger list the owners of the busiest such wallets as left out. No file has
  them from then on, and they are read from the stored events, as an address in no fund is.
- A patch first takes fewer segments at a time, so a quiet wallet is never left out for the length of its history.
- A scan for a reconciliation sums half of its funds at a time.

**Cost.** A fund that is left out is as slow to ask about as its wallets are, and may get `not_ready`. A reconciliation reads the
events for each such fund, so one of hundreds on a long chain may not finish. The fund is indexed again only when its definition
changes. Registries with no wallet in more than four rows pay nothing.

**One fund alone.** A fund that takes and gives up the same busy wallet hundreds of times is left out too. At first a question about it was not counted, and we only
reasoned that it might end a node. It did: with 500 rows for a wallet of 400,000 transfers, one question took all three nodes past 4.3 GiB, and one past its 5.
Such a question is now counted too, with eight times the allowance. It gets `limit` within about a second, and the nodes stay under 0.7 GiB. To answer it, a scan would have to leave out the
rows that the question's blocks do not touch, and its cached sections would then serve no other question. [That was done later](fund-that-often-takes-a-wallet.md).

**Tests.** `a_busy_wallet_in_many_funds_is_indexed_within_the_workers_memory`,
`a_busy_wallet_that_is_imported_into_many_funds_fits_the_workers_memory` and
`only_the_funds_that_share_a_busy_wallet_are_left_out_and_all_are_answered`.
