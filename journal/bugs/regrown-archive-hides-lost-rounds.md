# An archive that went back and grew again hid its lost rounds

**Found by** an independent test, run by a model. No release had it. A script for ledger conflicts failed in one run of four.

**How it showed.** The archive and four of five disks went back to images, and ran on without the fifth node. That node came back, and its
ledger was kept. Ten answered questions were not in the query log, and no loss was named, although its spool remembered the rounds that had held them.

**Cause.** A spool's last round was compared with the archive by its number alone. Once the archive had written as many rounds as it had lost,
the number proved nothing. Only the highest number of all spools was looked at, too.

**Fix.** Every spool's last round must be in the archive with the same time. That costs one read for a node that missed a round, and none otherwise.
The loss begins at the last round that both histories share, which a binary search by time finds.

**What it leaves.** If every disk goes back with the archive, nothing remembers the rounds.

**Test.** `an_archive_that_goes_back_is_noticed_after_it_has_used_the_lost_numbers_again`.
