# Pages of gaps could skip faults and still end as if whole

**Found by** an independent test, run by a model, by reading the pager.

**How it showed.** A page ended in the middle of a block. The source then mended that block's earlier transactions. The next page left
out 49 of the 172 faults that remained in it, and said nothing. With no change between pages, all 47,637 faults were listed once.

**Cause.** A cursor was a block and a count of its rows. That count means nothing once the block's faults change, and since
[the list is found again for each page](gaps-are-abridged.md), any change at the source shows at once. The same count passed over the
one row of a block that could no longer be examined within an unexamined range. A lost segment had no row at all if an abridged block
or an unexamined range began where it did.

**Fix.** A cursor is a block and an event's position. Rows that name no event follow all positions of their block, so no cursor passes them.
Lost segments are merged into the list in one place.

**Tests.** `a_fault_that_lasts_is_listed_once_whatever_the_source_does_between_pages`, `a_lost_segment_is_listed_beside_a_block_that_is_abridged`.
