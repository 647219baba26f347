# A register of breaks

*It was built, taken out by 23c4a847 since [an independent test](#the-independent-test) got wrong packages from it, and brought back with [another model](#whose-standing-it-is).*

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

Query nodes now read each entry within half a second of its record, which ends that miss unless a question comes sooner. Behind a load balancer they all held the registers anyway.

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

## Whose standing it is

A run's *basis* is the side of the chain that it compared: the kind, the blocks, the three versions, and for transactions the cut-offs. Two models were weighed by reading, and the second was built.

| Model | For | Against |
|---|---|---|
| A closed period has its own breaks, with their own IDs. All other runs share one series | An ID has one standing, so `explain` is never ambiguous | A run that is saved before its period is closed reaches no package. One difference has two IDs |
| One ID, and a standing in each run. A sign-off names its run | Any run of the period's basis counts, whenever it was saved | `explain` must say which is meant. It takes `--period`, and otherwise names each package that it did not reach |

A map of all breaks for each run would be simplest, but 100,000 breaks on 365 nights do not fit in memory. So a break has only marks, and a run marks what it changes. How a break
stands in a run is its last mark at that entry, and then any sign-off that names the run.

A new run follows the last one of its own basis, or else the nearest before it in the chain. Following simply the last one saved had caused find 5, and would make a nightly job report old breaks after each year-end run.
Sign-off is carried along that line, since a monitor needs it. But "in transit at the year end" must not pass into the next year's package, so a closed period shows only what was said of its own basis.
The first plan decided that when the run was saved. That fails if the period is closed afterwards, so it is decided when the run is read.

A run clears only what it would have found. For transactions, that needs the date of a row even when another row could stand in its place, so a finding keeps that too.

A test does random runs and sign-offs in four periods and a nightly series. After each step, every package must equal that of a firm which did only that period's steps.

## Split rows

The matcher took a split transfer's rows only if they stood together, so it used the books' order. Sorting the rows would end that, but would turn books that agree today into breaks: 60 and 40 need not be neighbours by amount.
Up to 8 rows of one date and sign are now searched in full, which is 247 sums where there were 28. More would find sums by chance, so among more the order still matters, and the manual says so.
A greedy search was not enough, since an early pair can take the movement that only other rows could have had. Three thousand random books give the same breaks when shuffled.

## A lost file

Without the lost file, nothing told which packages it bore on. The ledger now keeps, for each file of entries, Bloom filters of its registers and funds and its range of blocks, in about 530 bytes.
An entry builds only on its own register, so a node passes over the registers in that filter and applies the rest. The ledger also keeps the last ID, so none is used again.

Lost and out of reach look alike to a reader, and a file may come back. So nothing is given up by itself. `breaks give-up` needs the ledger to know of no copy, and is an entry.
It costs the later entries of those registers too, since a run stores only what it changes. Runs that stood alone would fill the limit of 1 GiB in 50 nights at 100,000 breaks.

## Backups

Attachments may come to many gigabytes, so a backup is streamed, with each file on a line of its own. A restore cannot write packs, since their folder is named after a generation that does not exist yet.
It leaves each file as an object of the new archive, and a query node moves them into the store under the writers' lease. For that, entries name an attachment by its SHA-256, and the head maps that to a file.

## The second independent test

The seven finds held. But the model had treated *what* was compared and forgotten *how*, and the tester got three more wrong packages in ten minutes.

| Find | Cause | Fix |
|---|---|---|
| Three differences that together reach the threshold gave a package with no open break | Only rows that are breaks by themselves were saved | They are then saved as breaks, and the package warns |
| The same books with `--sum-wallets`, a long `--window` or another `--zone` cleared breaks | A run kept none of those | A run keeps and shows them. A break is `cleared` only by other books or blocks, compared in the same way. Otherwise it is `set_aside` |
| Two registers listed one difference twice, once at an old amount | The last run was taken in each register | It is taken in all. What only another register has is `superseded` |
| Of two equal rows, the one that stayed took the other's approval | The oldest ID was kept | Those that stay are open |
| `--if-version` let an explanation into another period's package | The version was carried from one basis to the next | It changes whenever a closed period is entered or left |
| `verify` was silent on open breaks and lost entries. The page hid that a fund's transactions were never compared, and that an included certificate had other books | | Warnings, and a list for each kind |

Leaving a break open until a run of its own method clears it was weighed too. But one run that forgot `--places` would then need thousands of explanations.

## The third independent test

It found the second test's finds fixed, and two more ways to a package that calls a break cleared, each twice and not without its trigger.

| Steps | Cause | Fix |
|---|---|---|
| Save books, then reorder them and save with another `--date-order`, or with `--ignore-columns tx_hash` | A run kept a list of the options that can hide a break, and it lacked these | It keeps every parameter of the file and of the matching, but for a few that are named |
| Clear a break, then save the first books in another register, under a threshold | Only a break that still stood was superseded | A cleared one is too |

It also saw that "Saved … for the package of" could name the other of two periods that have the same blocks and versions. Such a run is in both packages, so both are now named.

[A fourth test](independent-check-of-0.7.0-audit.md) found wrong packages too.
