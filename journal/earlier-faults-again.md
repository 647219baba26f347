# Trying every earlier fault on the cluster with an archive

A redesign can undo a fix. So an independent test, run by a model, ran all 147 outside scripts that had shown a fault of 0.3.0 or 0.4.0, and a load with a
checker that shares no code with ours. Reading why each script passed mattered as much as its verdict: three passed for a wrong reason.

## The scripts

At 67ab4725, 141 of the 147 scripts kept their promise as they were, none showed its fault, and six could not be set up. Those six were adapted, and so were three that had come to pass for a wrong reason.

| Script | Why the original is of no use | What the copy does |
|---|---|---|
| conflict-listing-hides-differences | It waits for a conflict, and four older disks now catch up from the archive | It demands right answers from those four, and then from all five. Then the archive goes back with them, which still makes a conflict. The listings must name both differences, and the kept ledger must be whole. |
| older-ledger-deletes-kept-log | The same | It demands that the four catch up, and that the query log has every entry and names no loss |
| second-address-is-never-tried, slow-name-lookup-cuts-node-off, wrong-host-keeps-both-log-copies | `init` needs an archive for nodes that are not on loopback | Their set-up passes `--archive`. Nothing else differs. |
| http2-refuses-urls-over-16-kib | Its change names no revision, and gets 428 | It names one |
| killed-restore-passes-for-whole | It deletes the archive with the old cluster, so `restore` refuses, and it passes on a cluster that does not exist | It keeps the archive, and demands all 60 entries after the second `restore` |
| cursor-joins-other-version-after-restore | A restore no longer loses the version, so no number is given twice | It demands that the pages join after such a restore. Then it restores with `--accept-loss`, and makes the original check. |
| average-balance-passes-watermark | Its queries are now refused at any W, so it would pass if they could never be answered | It also asks each with the period's end as a limit. That must be refused before the end, and give the right figure after it. |

These pass by a refusal or a warning, as their authors allowed:

| Script | What happens |
|---|---|
| file-slips-are-certified | All three files are refused |
| multi-token-assets-are-omitted | The books agree and `reconcile` exits 0, with a warning of one event that is in no balance |
| books-claim-foreign-wallets | The stranger's wallet is a break. Two funds that each book all of one wallet agree, exit 0, with a remark that names it. |
| fdw-condition-has-two-meanings | The address in capitals is refused. The other two conditions give the same rows either way. |
| delayed-import-undoes-correction | The late import gets 503 from the command line and 428 from plain HTTP |
| acknowledged-abi-is-dropped, damaged-backup-restores-wrong, last-member-can-be-removed, stale-founder-undoes-restore, appended-config-key-becomes-a-voter | The bad input is refused, with a message that names the real reason |

The other scripts of `open` got right answers. Two stress scripts say little on a loaded machine, and 0.4.0 gave like figures on it: both statements of
movements-exhaust-memory timed out, and slow-stores-are-asked-for-whole-pages had 3 of 150 new funds answered (0.4.0: 4).

The adapted conflict-listing-hides-differences could not be set up in 2 of 12 runs: a node answered rightly, but was not ready until the fifth store returned.
The likely cause is that `Refill::end_if_repaired` waits for a file that only that store has. It is open, and has no test.

At c91e2c2b, breaks-exhaust-memory could not be set up once, since all six of its reconciliations got 503. In six more runs each, that happened three times
on 0.4.0 and twice on the new version. So it is an old weakness: they take memory together, and all give up. It is open.

## The recorded load

Nine runs on the release build of 67ab4725 had 3, 4, 5, 7 and 11 nodes, 151,243 requests and 282 faults of 28 kinds in 31 minutes. Three kinds are new: every free node's disk goes back, a zone is
wiped, and the archive is away. The archive's disk also loses power when all nodes do. Eight runs ended with a restore from a backup taken in their first seconds, and one with disputed checkpoints.
No answer differed from the chain, W never went back, no acknowledged change was lost, and no answered question was missing from the log outside a named loss. The checker caught all 21 ways of spoiling a record.

| What the checker first flagged | Why it is right | What was changed |
|---|---|---|
| One funds version with two digests | A limited analyst's digest is of the funds that they may see | Digests are compared among users with the same limit |
| Too many unexplained events | ERC-1155 events now make a contract a token | The checker's own rule follows docs/holdings.md |
| An answer whose entry has no bound | Every disk went back between its two lines, inside a named loss | Excused only there. A loss now excuses only the entries of the node that it names. |
| A loss after a restore | It covers the seconds between the last backup and the end of every node | Excused only there. Any other lasting loss is a failure, unless two or more disks went back at once. |
| Books of 2441875504485920 against …919, and a row that ends `1,416`, were refused | Both are the documented stricter reading of files | The load gives `exact_digits`, and quotes such blocks |

## Again, with format 3 and history in the archive

Another independent test, run by a model, ran all 147 scripts at 71445a08, with the copies above. 144 kept their promise, two could not be set up, and one reported
its fault. All three failures came from the scripts. Seven more passed, but could now have done so for a wrong reason. Those ten were adapted, and each copy
passes with and without its trigger. So no earlier fault showed. The ten copies have not been reviewed, or run on the release that had their fault.

| Script | Why the original is of no use | What the copy does |
|---|---|---|
| wide-gap-stays-listed (not set up) | Nodes now ask for packed blocks, which its proxy cannot read | The proxy serves plain blocks |
| w-passes-lost-blocks (not set up) | The same, and the archive has most of the files that it deletes | The same, and it deletes the archive's files too |
| lost-folder-never-remade (reported its fault) | It wants every file back on one store, but any two stores will now do | It kills the third store first, so this one must take every file again |
| refetch-needs-own-checkpoint, refetch-waits-for-one-worker | The archive has the files, so nothing need be fetched | They delete the archive's files too, and demand that the source is asked for the blocks |
| read-only-disk-stops-start | The archive can answer in place of the read-only store | It takes away the archive's files and the source. It fails if the store is left down. |
| zone-repair-fills-the-disks | Its disks were 25 to 39% full, so repair could not fill them | It has twice the events. The disks start at 47 to 69%, repair stops at 76%, and W goes on. |
| two-slow-ranges-hold-w | Packed blocks might all cross its slow link in time | The link carries plain blocks |
| source-errors-name-no-gap | Packed replies may fit its limit of 1 MB | The limit is 250 KB |
| gap-probed-by-one-worker | It passed with W still at 63 | It also demands that W reaches 2559 in the same 40 s |

One script showed a cost. Both statements of movements-exhaust-memory reached its limit of 100 s in all three runs, which it allows, so it says little about memory.
0.4.0 answered both, on the same busy machine at the same time. At 3M events, listing every fund's movements took 31.5 CPU-seconds against 19.0, in one pair of runs.
No function has more than 12% of the profile. It is a [known issue](../docs/known-issues.md).

The recorded load ran twice on five nodes, with 51,287 requests and 63 faults of 20 kinds, and each run ended with a restore. The checker found nothing after two
corrections, both to follow the manual: a list for one token counts only that token's unexplained events, and the loss that a restore names begins 30 s before the
log was last archived, not 5 s. It still caught all 20 ways of spoiling the first record that applied to it.

## Again, with items and the second format of certificates

A third independent test, run by a model, ran all 147 scripts at 147d756b, on a machine with a load of 200 to 380. 146 kept their promise.
slow-stores-are-asked-for-whole-pages reported its fault: 38 of 155 wallet questions got no answer in 10 s. But nodes sent only 14 MiB of 396, so they were not fetching whole pages.
It pins three stores to one core, which other programs were using too. So it was run twice more, each time beside a build from before these changes, with the same seed:

| The machine's load | Earlier build: unanswered, median | 147d756b |
|---|---|---|
| 380 | 140 of 281, 9.4 s (fails) | 1 of 296, 1.38 s (fails) |
| 270 | 1 of 334, 0.67 s | 1 of 327, 0.21 s |

No script had become unusable, but these could pass for a wrong reason, and now have stricter copies. The author of items had adapted the first and the last, and this was their review.

| Script | What it could miss | What the copy does |
|---|---|---|
| limit-over-balances-picks-any-rows | Its pages had `token_id`, but its five repeated queries did not. So a limit could take other items of one token unseen. | It has six more queries with `token_id`, and each query must give rows |
| multi-token-assets-are-omitted | A warning passed, and so did a refusal of the books | It demands 530 of item 7, and a break. It fails on 0.4.0. |
| movements-exhaust-memory | Both statements reached its limit of 100 s, so it never saw their peak | It waits for the replies. Both were answered, with a peak of 0.74 GiB of 5. |
| The recorded load's checker | It ignored a movement's ID under `non_fungible`, and no way of spoiling a record touched an item | It compares that ID with the event's, and spoils items in eight ways |

The recorded load ran on five nodes with 12,839 requests and 32 faults of 15 kinds, and ended with a restore. The checker found nothing, and caught all 27 ways of spoiling the record that applied to it.
That load's chain has `TransferBatch` events and no `TransferSingle`.

At 18e2b1a1, 144 of the 147 scripts kept their promise, none showed its fault, and three could not be set up. Each of those passed in one other run of that build.

- calls-use-up-open-files and lack-of-files-is-a-lost-log got 503 for adding a user, whose change waited to be recorded in the archive. The machine's disk had stalled, with up to 500 threads waiting for it.
- lost-zone-loses-logged-questions needs over 50 answers in 4 s. Side by side on the same busy cores, this build gave 72 to 286, and one from before these changes 50 to 303.

Four more recorded loads, one at 147d756b and three at 18e2b1a1, had 62,504 requests and 120 faults. Three ended with a restore, and one with a dispute. The checker found nothing, and caught all 29 ways of spoiling a record.
