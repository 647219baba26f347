# The simulation stopped giving the same trace twice

**Found by** `one_seed_gives_the_same_trace_twice`, in a full run of the tests. It then failed in 34 of 48 runs.

**Cause.** Two new fixes, for [the tip's unusable segments](abi-drops-saved-blocks.md) and for [its salvage](handover-drops-saved-blocks.md), read
stored blocks through the reader that questions use. That decodes on a real thread, and virtual time ran on meanwhile by a different amount in
each run. In the product it also put this work outside ingest's own priorities. The one run that I made before committing had passed by luck.

**How it was found.** Two traces of one seed first differed at the time of the tip's first `Rewrite`.

**Fix.** Both go through `Ingest::unpack`, which computes where the rest of ingest does. I first gave the salvage backfill's turn, and 78 of
2,000 seeds then failed to heal: each of a window's 64 small segments waited behind the sealing of a range. It has the tip's turn.

**That was half.** Another seed still differed in a third of the runs. Printing the caller of each draw of the dice led to the background audit,
which [now read stored events](check-skips-parts-of-the-index.md) wherever the index had no file, through the same reader. That was a fault of
the product too: while an upgraded cluster rebuilds its index, each node's audit of one segment would have read all earlier blocks. Only `check`
goes that deep now.
