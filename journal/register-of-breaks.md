# A register of breaks

## The problem

A trial as an auditor ended at "Breaks: 2". Nothing kept a reconciliation, or who had explained and approved its breaks. Such records are the first data here that is
both large and irreplaceable. Segments are large but can be fetched again, and registries are irreplaceable but small enough for every node's memory.

## Where entries live

The options were weighed by reading, and only the last was built.

| Option | Why not |
|---|---|
| In the ledger's state, as admins' changes | Every node holds it, and 100,000 breaks would be one request of about 20 MB. Only admins may make such changes |
| A hash-chained `archive::Log` of its own | It would not survive the loss of the archive without a second way to keep copies, as the query log needed |
| Files of the store, with a head in the ledger | Chosen. Repair, scrubbing, upload, collection and restore exist already |

Ordinary files were not quite enough. Reading the store's code showed four ways in which it would have lost one:

- A small file is uploaded after its commit. An entry could then be acknowledged, and be absent from a restore. `must_archive` now covers these files.
- A file in a bucket needs no copy on any store, and is evicted. The loss of the bucket would lose it. `File::is_original` keeps three copies whatever the archive has.
- A commit is acknowledged before the record has it. These commits now wait as an admin's change does, and readers stop at the last recorded entry.
- After the archive has gone back, a new entry could be acknowledged while earlier ones were still being uploaded. A writer now waits for those.

A file for each entry would put 200,000 files in the catalogue for one large register. So the last file is written anew with each entry, until it has 64 KiB.

## One writer at a time

Commits that are conditional on the head suffice for safety. But a run of 100,000 breaks takes seconds to save, and would lose to every note that came meanwhile.
So a writer takes an exclusive lease, and the condition remains as the check. The ledger refuses an entry while the one before it is unrecorded, so the head needs only two ends.

## Repeats

The ledger's receipts are the last 8,192, and analysts would flush the admins'. Each entry has its change's ID instead, so a repeat is known for good.
Judging repeats by their content fails both ways: the same books saved twice are two runs, and a delayed first note must not replace the second. So `Change-Id` is required.

## IDs

An ID from a hash of the break's subject is long, and would freeze the rule for subjects in stored data. IDs are counted instead, and each run stores the IDs that it chose.
The rule can then improve with no change to the past. The cost is that gaps in the numbers show a limited user that other breaks exist.

A break reopens when its difference changes, and not when both sides move together. Otherwise a nightly run would reopen every break of an active fund.
A run stores only what differs from the register, so an unchanged nightly run costs its list of funds.

## Times

These are from one run of `a_hundred_thousand_breaks_are_saved_and_listed_in_pages`: a debug build, with four nodes and the client on four cores of a busy machine.

| With 100,000 breaks | Time | Target |
|---|---|---|
| `reconcile`, not saved | 1.7 s | |
| With `--save`, the first run and an unchanged second | 4.6 s and 4.3 s | 10 s |
| A page of 1,000 | 21 and 26 ms | 100 ms |
| A page that passes over 99,999 others | 16 ms | 100 ms |
| The first page on a node that has yet to read the run | 608 ms | 100 ms, missed |

Nodes could read each entry as it is recorded, which would end that miss. But every query node would then hold the registers, whether or not anyone asks it.

## Not done

A backup names the archive and holds no entries, since attachments may come to many gigabytes. So `restore --accept-loss` gives the registers up, as it does the query log.
One file of entries that is lost from all three stores and the archive makes every register unreadable, since later entries refer to earlier ones by number.
