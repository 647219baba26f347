# A restore took an old copy or an old backup without asking

It was a known issue. An independent test of the operator's tools, run by a model, showed in 0.5.0 that the evidence was at hand.

## How it showed

`restore --archive` named a copy that was newer than the backup and older than a revocation. It succeeded while the real cluster ran, and the revoked token worked. An old backup did the same after a move, with no option at all.

## Cause

`restore` read only the place that it was given, and made its roll call there.

## Fix

It now reads every place that it knows of: the backup's, and any that the archive has moved to. `set-archive` leaves that address in the old copy. A challenge tells another name for the same place from a copy.

| It finds | It does |
|---|---|
| Another place has entries that this one lacks, or the archive has moved to a place that cannot be read | It refuses, unless given `--accept-older-copy` |
| A cluster runs on another place | It refuses, since it could not stop that |
| The backup's place [cannot be read, or has no record](restore-passes-an-absent-original.md) | It refuses, unless given `--accept-older-copy` |
| The backup names no archive | It needs `--accept-loss` |

After a restore, the other copies name the new owner and the place in use. So the old machines cannot start on one of those either.

## What cannot be fixed

If the real archive is lost, or nothing names it, an old copy has the very bytes that the archive once had. No program can tell from them that it went on.
Asking for consent at every `--archive` was considered. But an option that is always needed tells nobody anything.

## Cost

Scripts that restore a backup of 0.4.0 or earlier need `--accept-loss`.

## Tests

`a_restore_refuses_an_old_copy_of_the_archive` and `a_backup_that_names_no_archive_cannot_take_over_and_needs_consent`.
