# History in the archive

**Partly changed:** [a backfill that will not fit twice](backfill-larger-than-the-disks.md) writes to one store. And 11B events turned out to have 21,000 segments, not 7,060.

Every byte was on three disks for ever, and a restored cluster answered nothing until it had fetched the whole chain again. [The design](../docs/internals/archived-files.md)
puts settled files in the archive. These are the choices behind it.

## No second catalogue

The first idea was a manifest in the archive, as table formats have. But the record is already the ledger's log, and the ledger lists every file. One more field of a file
was enough, and a restore became a clone of the recorded state. Fields that are added to the state later, such as the dictionary of contracts, survive it with no code.

The hard part was compaction. A merge below W replaces archived files, and a restore just after it would find only files that stores had.

| Option | Why not, or why |
|---|---|
| Keep the replaced segments until the new ones are uploaded | A restore would have to swap them back in, under indexes that name the new ones' pages. |
| Hold back the record until the upload | Admins' changes and W would wait for a merge of 250 MB. |
| **Refuse the commit unless its files are there** | One check. Merges of archived blocks wait during an outage, when nothing could be collected anyway. |

## An object for each write

The tip stores several files for each block, which at four blocks a second is over 40,000 objects an hour. So the files of one write share an object, and the tip sends one
for each checkpoint. A pack mixes no leases, since files of one lease are usually replaced together. One that is partly dead is not rewritten.

## Everything is encrypted, and checked twice

Events are public, and only the indexes tell of funds. Leaving events plain would have saved one pass of AES, and needed each writer to say what it stores. One path was chosen.
The cipher writes straight into the aligned buffer that goes to the disk, so it takes the place of a copy.

The cipher's tags alone would show any change, with one request less for each file. The chunks' hashes are stored as well, so that each byte is checked against the ledger, as one from a disk is.

## Ways to lose a file that shaped it

| Way | What prevents it |
|---|---|
| An object is absent for a moment, is taken off the list, comes back, and is collected as rubbish | A damaged copy stays listed until another replaces it. |
| The record is deleted, the nodes found an empty ledger, and it collects all history | A ledger collects only in the folders of its own generations. |
| A cluster that was taken over goes on collecting | The reader floor never passes the record, and it can record nothing. |
| A store evicts a file whose object rotted long ago | It reads the object back just before, and the ledger checks that this is still the file's object. |
| An evicted copy is kept as a spare, and listed again | A file in a bucket is never short of copies. |

An independent test found one more. Status said `archived through W` as soon as an upgraded cluster's uploads were committed, up to 5 s before the record had them. A cluster that was lost in
that time was restored without its history. Uploads now count as missing until they are recorded, which takes about a second.

One way to break a reader was missed. `holders` gives the home stores of a file that no store has, and the locator looked those up in a table of real copies, and panicked.
The tests asked only for funds and SQL. The script below found it with its first wallet.

## What a second reading changed

**W waits for earlier files too.** After damage or an upgrade, W had gone on while the archive lacked blocks below it. Holding W gets those blocks there no sooner, so at first that seemed right.
But a client takes a W that moves for proof that a restore would work. W now waits for every file that a store can still upload. It does not wait for one that no store has,
or one lost object and a pruned source would stop it for good. The price is that an upgraded cluster's W stands still during its upload. The state keeps a cursor, so no command searches the catalogue.

**A restore keeps the catalogue after a dispute.** It had dropped everything, since stored blocks may be of the wrong branch. An open dispute needs no such care: the new cluster refuses what the old one did.
A resolved one keeps the segments below the dispute. W can stand only between segments, so the one in which the dispute begins still needs a source.

**What had not been uploaded is work, and no loss.** A restore makes such blocks above W pending, and drops such indexes, so `check` is clean at once.

**Packs that no recorded lease made are still kept.** They are the last seconds before a total loss. But they look just like the history of a record whose end was deleted by mistake, and that may be its only copy.

## Straight to the archive, or an upload behind

Both are built, since the second is what happens while the archive is slow. `experiments/archive-cost/ways.patch` lets a variable force it. These are `harness backfill`
with one release build, in turn, with a new seed for each pair. Three nodes and MinIO shared four cores and one disk, on a machine with a load of about 100 from other work.

| Archive | Way | Copies written | CPU of the nodes, s | CPU of MinIO, s | Clock, s |
|---|---|---|---|---|---|
| A folder, 20M events | **Straight** | 3 | 21.3, 23.2, 23.3 | | 9.6, 10.5, 19.5 |
| | Behind | 4 | 22.8, 28.3, 24.3 | | 9.0, 21.5, 25.1 |
| A bucket, 10M events | **Straight** | 2 | 17.8, 12.8, 11.6 | 2.5, 2.6, 2.4 | 8.7, 7.4, 6.3 |
| | Behind | 4 | 18.5, 13.2, 14.4 | 2.4, 2.2, 2.1 | 7.6, 5.6, 6.6 |

The nodes used less CPU writing straight in all six pairs, by 3% to 19%. With MinIO's CPU counted, one of the bucket's pairs is level. The clock decides nothing at this size and load:
each way won three pairs. Straight is the default for its CPU, and because it writes a quarter or a half less. Neither was run on an idle machine. [Between machines](race-between-machines.md), straight won clearly.

The bucket's straight runs wrote to one store, which was the first default. `scenarios/long/archive.toml` then failed: with the bucket gone and one node cut off, questions got 503.
No file was at risk, but such questions had been answered before. So a write now goes to two stores beside a bucket too, and second copies are the first to be evicted. [It costs a third more time between machines](race-between-machines.md#the-choice).

## A restore, and cold questions

`experiments/archive-cost/restore.py` runs three nodes on MinIO, with each reply 30 ms late. It kills them just after W has moved, deletes their folders, and restores with no source and
no room for a cache. The machine was as busy as above.

| | 5M events | 10M events |
|---|---|---|
| From the start of `restore` to the same W and root | 7.9 s | 7.9 s |
| A cold wallet, of 50: median | 139 ms | 173 ms |
| The same: p90, worst | 1.4 s, 3.4 s | 2.3 s, 7.4 s |

These are debug builds. Every answer equalled the old cluster's. Three of the restore's seconds are its roll call. No large catalogue was restored.

The slowest wallets missed the aim of 2 s at p99. A release build took 2.5 s for the worst of them.

`harness cold` then took the script's place, with an oracle, a pruned source and questions at random moments. Its wallets have 20 to 300 transfers, and five are asked a second.
These are release builds, with three nodes and MinIO on four cores, at a load of 80 to 160. Each row is one run.

| History | Every node answers after | A cold wallet: median, p99 | A warm one |
|---|---|---|---|
| 10M events | 8.5 s | 0.27 s, 1.3 s | 25 ms, 117 ms |
| 20M events | 10.8 s | 0.54 s, **2.3 s** | 40 ms, 366 ms |
| The same, with priority over the machine's other work | 8.3 s | 0.33 s, 1.6 s | 24 ms, 122 ms |
| 7,060 thin segments, as many as 11B events have (a debug build) | 10.7 s | 0.12 s, 0.5 s | 37 ms, 99 ms |
| 70,107 thin segments, as many as 110B have | 14.8 s | 0.62 s, **2.6 s** | 39 ms, 152 ms |

In the last two rows the stores were filling their caches meanwhile. Their dictionaries of contracts are far smaller than real ones. A cold wallet takes about 140 requests.

Three later runs at 10M events had ten cores to themselves. A cold wallet's median was 0.14 to 0.21 s, and its p99 0.23 to 0.45 s, against 1.3 s above.

The thin segments showed that uploads of small files were held to about 90 a second by round trips, with four packs under way on each node. The limit is now on bytes.

## What it costs

A billion events are 46 GB. At list prices a GB costs $0.023 a month in S3 and $0.08 on a gp3 disk. No row counts free room on the disks.

| | A month |
|---|---|
| 0.4.0: three copies of 67 GB | $16.10 |
| The bucket, and two copies on disk, as with room to spare | $8.40 |
| The bucket, and one copy on disk | $4.70 |
| The bucket, and a fifth of a copy | $1.80 |

[Requests have since been cut](fewer-requests.md). They come on top, and do not grow with history. The same script counted them for 64 s on three nodes, with four blocks and 5,000 events a second, and no questions.

| An hour | For files | For the record, the marker and the roll call |
|---|---|---|
| Writes | 900 | 1,125 |
| Reads | 2,900 | 134,000 |

That is within the limit of 5,000 writes, at $7 a month. The reads cost $40, and nearly all are voters' looks at the record. Deletions are free, and none was due yet.
The query log adds writes of its own while questions are asked.
