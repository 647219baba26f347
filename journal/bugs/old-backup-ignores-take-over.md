# `restore --take-over` did nothing with an earlier version's backup

**Found by** an independent test, run by a model. It was never released.

**How it showed.** A cluster was upgraded from 0.4.0, and its last backup restored with `--take-over`. The command succeeded, and the old cluster went on answering beside the new one.

**Cause.** Such a backup names no archive, and is restored alone. That path never looked at the option.

**Fix.** It is refused, and the message names both ways on: give the archive and its key, or stop the old nodes.

**Test.** `a_backup_that_names_no_archive_cannot_take_over`.
