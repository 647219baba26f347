# A restore that loses nothing

> Partly reversed by [History in the archive](history-in-the-archive.md): a restore and a rehearsal now keep the catalogue, and wait for no block.

Up to 0.4.0 a restore gave the cluster as it was at the backup. A revoked token worked again, a rotated key signed again, and W could fall: with one lagging endpoint,
from 1919 to 1343. The archive's record has all of that, so `restore` now reads it.

## What is left of the backup

The first plan was to apply the record's later entries to the backup. But the record starts from a snapshot of its own, so that needs two ways to build one state, and a
backup of any age would need every entry since. The state now always comes from the record. The backup gives three things:

- where the archive is, and both keys
- how far the record went, so an archive that is older than the backup is refused
- a last resort, if the archive is lost

So a restore from the archive and `wrapping.key` alone is the same code.

An archive that is missing is refused, and not taken as leave to use the backup alone. It is far more often unmounted than lost, and going on would silently revive
revoked tokens. `--accept-loss` says that it is lost.

## Is the old cluster alive?

Safety does not depend on the answer: the take-over is an entry of the record, and the old cluster can append nothing after it. The question only keeps an operator
who meant to rehearse from stopping production.

| Option | Why not, or why |
|---|---|
| Call the old nodes' addresses | The machine that restores may not reach them, and has no credentials for them. |
| The age of the last entry | A still chain adds none. It also compares clocks. |
| A heartbeat object | 86,400 writes a day for each member, and as many versions in a versioned bucket. |
| **A roll call** | `restore` writes a random number, and a member that reads it writes it back. A running cluster only reads, once a second. A restore of a dead one takes 3 s longer. |

Each member answers by itself, so a cluster with no leader counts as alive too. One that has been taken over stops answering.

The first take-over read the record, stored a snapshot, appended its entry, and tried again if the old cluster had appended first. With millions of wallets those steps take
longer than a running cluster's pause between entries, so it would have lost every time. `--take-over` now first appends a small entry that only stops the old cluster. On three
nodes, all refused questions within 0.04 s of the command's end.

A roll call is made in one archive. If an operator restores from a copy while the cluster runs on the original, nothing notices.

## The wait of 60 s

A restore used to wait for the chain's newest checkpoint, since nobody knew how high W had been, and gave a silent endpoint 60 s. With the record, the new cluster waits for
exactly the old W, and no endpoint can shorten that.

The old rule is still needed when there is no record: for a backup of 0.4.0, after `--accept-loss`, and after `resolve-conflict`. Only deleting the minute's wait there would have
made those worse. It now waits for every endpoint, with no limit. An operator whose endpoint is gone for good leaves it out, which is a decision that a timer
used to take for them. If every endpoint lags, W can still fall in these cases, and nothing can know.

## Rehearsals

A rehearsal is founded like a new cluster, from the state that the record gives, with new keys and an empty archive under `rehearsals/`. It could have read the old record
through its own prefix. With other keys, it cannot write to the real archive even if its configuration is pointed there. The price is that it lacks the old query log.
