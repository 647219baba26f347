# A closed period and its package

In a trial year-end, the auditor wrote down a block and three version numbers, and looped over 1,200 funds. W moved meanwhile, so the certificates named many sizes of log,
and `verify --one-log` rejected the batch.

## Where a period lives

A file on the auditor's machine would have needed no change to the ledger, but two auditors could then mean different things by FY2025. So a period is in the ledger and in backups,
and never changes. A restated year is another period. It keeps its block's hash, since a restore may follow another history, and its log's size, so that a certificate made a year later still
needs no link. We left the default size of other certificates at W + 1: a smaller log says less about what the cluster had stored.

## The package

| Option | Against it |
|---|---|
| One certificate of all funds | It cannot be split among clients, and passes the 256 MiB of a file |
| The client asks for each fund, and writes a list | The list is not signed, so a missing fund goes unnoticed. The console would need the same logic |
| The node makes all of them, and signs a manifest | One node does all the work |

We chose the last. The proofs of the bound are made once, and so is the search for shared wallets. The manifest is an ordinary evidence file, so both verifiers check it with the code that they had.
It lists the indexes too, since those are what people read. A verifier rejects any file that is not listed: otherwise a forged `index (1).csv` could sit in an accepted folder.

A file keeps its fund's name only if every system takes that name as it is. Any other gets a hash of the name, which does not depend on the other funds in the package.

## Restatements

Comparing stored figures would need the package. Both sides are instead computed at the period's block, and only for the funds that some correction concerns.
