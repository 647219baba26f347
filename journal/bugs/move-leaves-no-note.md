# A move leaves no note in an old place that is away

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The old folder was unmounted during `set-archive`, which exited 0. Once it was back, a restore of the earlier backup took it for the archive, beside the live cluster. A revoked token worked.

**Cause.** The command ignored a failed write of `moved-to`, because the old place may be lost.

**Options.** We first printed a note. Nobody reads one in a script, and a repeat of the command no longer knows the old place.

**Fix.** `set-archive` refuses before it changes anything, unless the old place can be read and written.

**Cost.** A folder that was renamed looks like one that is not mounted, so that now needs `--accept-older-copy`.

**Test.** `a_move_to_an_outdated_copy_needs_consent`.
