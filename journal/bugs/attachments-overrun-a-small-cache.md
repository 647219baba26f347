# Small attachments overran a store's cache

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Three stores with `cache_mib = 4` stood beside three large ones. After 27 MB of attachments, each held 12 MiB, and kept them.

**Cause.** The registers' files are never evicted. A write under 256 KiB did not look for room, and a larger one could still choose a full store for its zone.

**Fix.** Writes and repairs of those files try a store with a full cache last. In the independent test each small store now holds 3 MiB.
If no other store will do, or none in a second zone, a full one still gets the copy. Copies that it has already are not moved.

**Cost.** Such a file may be in two zones where it could be in three.

**Test.** `files_of_the_registers_pass_over_a_store_whose_cache_they_would_overrun`. The repair's choice has none.
