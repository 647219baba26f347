# Independent check of 0.7.0: clients' records under faults

A tester who had not written the code, a model, recorded what clients sent and got while nodes failed, and judged the record with an oracle of its own. It then read the code behind
the new promises about not losing things. No acknowledged change was lost, and no answer was wrong. The three faults that it fixed came from reading and from scripts, and none from the random load.

## The promises, and how often the record tested each

Five runs sent 90,658 requests, of which 46,806 were answered. Three ran on 8e9c52ce, and two on ea97fd22. They had five or six nodes in three zones, and a folder or a bucket as the archive.

| Promise of the brief or [the manual](../docs/guarantees.md) | Checks |
|---|---|
| A certified answer has each event once, and none of a fork | 15,958 |
| W covers only the chain's blocks, and no client sees it go back | 13,550 and 20,090 |
| W is within 10 s of the newest checkpoint while one node or zone fails | 8. The worst took 8.3 s. The other 78 checkpoints met several faults, or a missing archive or block |
| A gap is named by block, transaction and event | 170 |
| An answer past W is refused, or is marked and of one branch | 4,344 and 3,213 |
| Holdings, statements and movements are exact | 3,925, 1,252 and 1,790. Of all such answers, 390 were of wallets with over 2,000 legs, and 110 of a fund of 600 wallets |
| Pages fit together on any node | 4,456 |
| An export is whole, or fails | 1,245, and 44 large ones that were read slowly, as CSV or Parquet |
| An acknowledged import or user is kept, and each version has exactly one import | 48,259 and 854 |
| A revoked token works nowhere | 7,390 |
| An acknowledged run, explanation or approval is kept, and none is made twice | 14,390 and 1,409 |
| A repeat gets the first reply, and an attachment has its bytes | 1,168 and 847 |
| No reading of a register lacks what had been shown | 6,084 |
| Nothing is acknowledged while the archive is away | 241 |
| The query log has each question, change, sign-off and download, or names its loss | 40,378 |
| All certificates verify together, with the links of `prove link` | 1,353 files |
| After SIGTERM a node answers what it has taken, and exits in time | 113 |

The faults were 97 forks, 13 lying endpoints, 4 withheld events, 18 rounds of SIGTERM, 10 of kills, 12 of pauses, 3 power failures, 9 empty disks or sets of them, 4 returns to older disks,
8 losses or delays of the archive, 6 cuts of the network, and 4 restores from the archive alone. Nine of those were aimed at a zone.

Two later runs on ea97fd22 sent 26,883 more requests, and raised no alarm. One had caches of 3 MiB, which left 81 files in the bucket alone, and a flaky bucket. The other kept the ledger
apart from the stores, and had damaged, frozen and full disks, and a damaged archive.

## The checker

[One patch](patches/load.patch) has all changes to the load, in place of four. Its self-test plants 50 errors, of which 21 are new, and all 50 were caught.
With its links left out or one of them altered, the set of certificates was rejected.

Three of the earlier checks were wrong, and were corrected after a trial run, which is not counted above. Nobody else has reviewed that.

| Check | Why it was wrong |
|---|---|
| A file's last block is its query's limit | The bound may be lower than the limit. It now demands the lesser |
| Every certified page with an `at` is `final` | A later page of a provisional answer may be certified, and keeps the first page's `final: false`. It now demands that |
| A close of a period is answered unless a node fails | It gets 503 while the newest ABI is being applied, and the command line waits |

## Finds

| Find | Outcome |
|---|---|
| [One analyst's attachments fill the stores, and W stops for good](bugs/attachments-fill-the-stores.md) | Fixed |
| [A repeat makes a second entry if a file of entries comes back just then](bugs/repeat-during-a-mend-makes-a-second-entry.md) | Fixed. Only a unit test has shown it |
| [The query log's copies exceed their share by one that was being written](bugs/count-forgets-a-copy-of-the-log.md) | Fixed. A cluster showed it once in three runs |
| A start waits 20 s for a paused member, if that member has answered late before | A known issue. It is the load's only alarm: 24 requests got 503 for longer than the checker allows |

In that last run five disks went back, a zone was cut off, and the sixth node was paused twice. Its late answer after the first pause passed for a slow machine, which raised the others' patience to its limit.
A script repeats that on both commits: 22 s with the late answer, and 6 s without. The limit is deliberate, since a member that is wrongly taken for absent costs a generation. The checker was not eased, so it can raise that alarm again.

## What held where two ordinary events met

| Events | Result |
|---|---|
| A restore from the archive alone, then the loss of that archive, then a second restore | Every entry, attachment and logged question was there, with a folder and with a bucket |
| Each node gets SIGTERM and an empty disk as soon as the one before is ready, and then the archive is lost | The same |
| The log has outgrown its share, two disks are replaced, and the archive is lost | 36 of 120 long entries went. All were older than the time that `status` had named, and the log named their loss |
| The leader gets SIGTERM while the archive hangs and an explanation waits for it | None of 279 questions failed, and the repeat made one entry |
| Two rounds of restarts by SIGTERM | None of 823 questions failed. The log named no loss, and called no answer unfinished |
| An import of 100,000 rows meets a kill or SIGTERM, and is repeated | Each of six was made whole and once |

## Not tried

Ethereum, sign-in, upgrades, restores from a backup, packages, reconciliations of transactions, and anything of over 250,000 events or six nodes. No load ran on the fixes above, or on any change after ea97fd22.

One lead is open. After a restore a node is ready before the stores have fetched the register's files, so for that time the archive has the only copy. `status --check` passing was enough in every trial.
