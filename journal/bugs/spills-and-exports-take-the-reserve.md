# Spills took the ledger's reserve

**Found by.** An independent check of a record under faults, run by a model.

**How it showed.** Two large sorts beside two exports that were not streamed filled a disk of 600 MiB, of which 60 MiB are reserved.

**Cause.** Spills could take all the room that had been measured up to 500 ms before, whatever had been written since.

**Fix.** Spills and exports write through `Space::taking`, which measures the room before each write, and counts the process's other such
writes that are under way.

**Cost.** One `statvfs` for each write to a spill file.

**Test.** `each_write_asks_the_disk_for_its_room`.
