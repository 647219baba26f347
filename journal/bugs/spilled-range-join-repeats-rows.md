# A join with no equality repeated its rows when it spilled

**Found by.** An independent test of SQL on a chain of millions of events, run by a model.

**How it showed.** A `LEFT JOIN` or `NOT EXISTS` on a range of blocks, whose kept side passed the user's memory, gave each unmatched row once for
each thread. The answer was certified. If the spilled side ended just as a chunk filled, such a join lost all its unmatched rows
(`spilled-range-join-loses-unmatched-rows`).

**Cause.** DataFusion's nested loop falls back on the disk by itself. In that mode each partition of the other side keeps its own list of
matched rows. Its source calls this a latent fault. The fallback also runs the kept side a second time, which not every step supports.

**Fix.** That side cannot be read twice, so the statement gets `limit`. A part of a wide query is first tried in halves.

**Cost.** An inner join of that kind, which spilled rightly, now gets `limit` as well. The manual never promised that joins spill.

**Test.** `a_join_with_no_equality_whose_kept_side_does_not_fit_repeats_no_row`.
