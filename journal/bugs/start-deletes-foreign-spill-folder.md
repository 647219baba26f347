# A start deleted other people's folders in a linked `spill`

**Found by** an independent test of nodes and their disks, run by a model.

**How it showed.** `spill` was a link to a shared disk, and a start deleted a folder there named `datafusion-50.0.0-source`.

**Cause.** A start knew the parts of ended processes by the prefix that DataFusion gives them, which any other program's may have too.

**Fix.** A node puts a mark in its part, and a start removes only marked parts that nobody has locked.

**Cost.** A part with no mark stays until it is deleted by hand: one that 0.3.0 left, or one made on a disk too full for the mark.

**Test.** `only_the_parts_that_nobody_uses_are_removed`.
