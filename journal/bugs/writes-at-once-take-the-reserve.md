# Writes that ran at once took the ledger's reserve

**Found by** an independent test of upgrades on tight disks, run by a model.

**How it showed.** While 0.2.0's segments were converted, a disk of 339 MiB filled to its last byte. Its ledger member stopped, and questions got 503 for 30 s. It healed by itself.

**Cause.** Each batch of copies was admitted against the room that the disk showed, which did not count the batches already admitted and not yet written. They came to
about 90 MiB. Spills did count each other, but not the store.

**Fix.** Every write holds a claim on its device until its bytes are written, and stores, spills and exports share those claims.

**Cost.** One more `stat` for each write. A store counts as full sooner, by the writes that are under way.

**Test.** `writes_at_once_are_not_given_the_same_room`.

The same test found that the third more disk which the upgrade from 0.2.0 asked for is not enough. Its data peaked at 1.7 times its size or more, and ended at 1.37.
With a third more W stood, and nothing was lost. The upgrade step now asks for twice the disk. A demo of only a million events peaked at 2.3 times.
