# An abandoned upgrade's archive replaced a later ledger

Found by an independent test, run by a model, in unreleased code.

## What happened

1. A cluster of 0.4.0 is upgraded, and runs for a while.
2. The operator puts the machines back to images from before the upgrade, and goes on with 0.4.0. A user is revoked there.
3. The cluster is upgraded again, on the same archive. `set-archive` accepts it, since its key comes from the same `wrapping.key`.

The founder saw a log that had parted from the record, and replaced it. The revoked token worked again, and only a warning in one node's log said that the disks were "behind".

The rule that the record wins rests on this: nothing is acknowledged until the record has it. 0.4.0 knows no record, so for its logs that is false.

## How it was found

Five upgrades of a loaded cluster, with eight kills each, had all held. Then the test read the sentence "if it is behind, or has parted from it, it is replaced from the record", and asked who could
write a log that had parted. The manual's own way back, a restore of the old backup, draws a new key and so was never affected.

## The fix

The record's first entry has the revision at which the upgrade began. A founder gives up a log that has begun no generation only if that log ends at just this revision.
Otherwise it waits, and names the two ways on: a new archive keeps the disks' changes, and empty data folders keep the record's.

A shorter log is accepted too while the record has nothing but beginnings. If the first start is cut short, the other members may lack the founder's last requests, and no operator should be needed then.

| Option | Why not |
|---|---|
| Refuse only a longer log | An image from the night before can run on, and still be shorter |
| Compare the users, versions and keys | It cannot tell which side changed a user that both have changed |
| Have `set-archive` refuse an archive with a record | It must be repeatable, and is also how an archive is moved |
| Keep the old log's lineage in the first entry | It is exact, but changes the record's format. It would add only the case of two logs of just the same length |

The price is that images from well before an upgrade no longer catch up by themselves. They have the old binary and no archive's key, so they need an operator anyway.

Only the founder checks. If one member has kept its upgraded disk, it founds the generation, and the others still give their logs up to join it.
They cannot refuse by length alone, since a voter that was absent at an honest upgrade may have a longer tail that was never committed.

The test is `the_archive_of_an_abandoned_upgrade_does_not_replace_a_later_ledger`.
