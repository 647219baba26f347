# A register of breaks

*This is not in the product. It was built as far as ea0f8a8e, and 23c4a847 took it out, since an independent test got wrong packages from it. Reverting that commit brings it back. [The finds](#the-independent-test) are at the end.*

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

## The independent test

A tester who had not written it read the code and tried ea0f8a8e for a quarter of an hour. Each find showed at least twice, and not without its trigger.

| | Find | Steps | Cause |
|---|---|---|---|
| 1 | A package calls an open break cleared | Leave a payment unrecorded, and save the transactions of the period. Save the same books again with a later `--after`, or save one half-year after the other | Neither `save` in `run.rs` nor `schedule` in `listing.rs` reads a run's first block |
| 2 | A restatement changes the first period's breaks | Save at a period, add a missing wallet, close the same dates under a new name, and save there. The first package says `cleared` | `schedule` picks runs by their block's hash, and not by their versions |
| 3 | A PostgreSQL password can save, explain and approve | Use the token of `POST /v1/password` on `/v1/breaks/ID/approval` | `ledger/src/sessions.rs` only lowers its role to analyst, and analysts could not write before |
| 4 | A download by hash gives another file | Attach a file, and a second whose name is the first one's SHA-256 | `attachment` in `listing.rs` takes a name or a hash, and the last match wins |
| 5 | A nightly run undoes a year end's sign-off | Approve a break, let a run at a later block clear it, and save the same books at the period again. The package says `open`. An explanation of an equal difference at another block also replaces the approved one | A break has one standing across all blocks |
| 6 | Reordered books add breaks | Against a receipt of 100, save rows of 60, 40 and 7, and then of 60, 7 and 40 | The matcher needs split rows to be adjacent |
| 7 | One lost file of entries stops every package | Lose the disks and the newest pack, and restore with `--accept-missing-blocks`. It exits 0 with no note | `scheduled` in `package.rs` loads all entries, and nothing gives them up |

Finds 1, 2 and 5 have one cause: a break's standing belongs to the register, where it should belong to what was compared, which is the blocks and the versions. That needs a change of the model, and no patch.

Smaller finds: `breaks list --new --fund` exits 0 once another fund's run is saved. A repeated save gives fresh `breaks` beside the first `saved`. CSV output passes ESC through, and tables pass U+202E.
A backup holds no register, so `restore --accept-loss` loses them all. The first page on a node that has not read a run of 100,000 breaks took 608 ms.

**What held.** No acknowledged entry was lost or doubled under kills, pauses, older or empty disks, a lost zone, a lost or older archive, or restores, with each explanation sent twice at once. Nobody could approve their own explanation,
and limits on funds held in lists, files, SQL and packages. The console, sign-in through a provider, power loss and disputes were not tried.
