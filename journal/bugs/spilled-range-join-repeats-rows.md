# A join with no equality repeated its rows when it spilled

**Found by.** An independent test of SQL on a chain of millions of events, run by a model.

**How it showed.** A `LEFT JOIN` or `NOT EXISTS` on a range of blocks, whose kept side passed the user's memory, gave each unmatched row once for
each thread. The answer was certified. If the spilled side ended just as a chunk filled, such a join lost all its unmatched rows
(`spilled-range-join-loses-unmatched-rows`).

**Cause.** DataFusion's nested loop falls back on the disk by itself. In that mode each partition of the other side keeps its own list of
matched rows. Its source calls this a latent fault. The fallback also runs the kept side a second time, which not every step supports.

**Fix.** The join never spills. If its kept side does not fit, it starts again from fresh copies of both sides and keeps the other one. It has given
no row by then, and all its partitions change over together. If neither side fits, the statement gets `limit`. A part of a wide query is first tried in halves.

**What I first got wrong.** The statement got `limit` at once. But the kept side is a guess: a scan with a filter on addresses counts for a thousandth
of its rows, and a series has no known size. So a large table was refused beside a few periods, which 0.3.0 answered.

**Cost.** A wrong guess fills the user's memory once, and that much is read twice. An inner join of two sides that are both too large, which spilled
rightly, now gets `limit`. The manual never promised that joins spill. A join in the step of a recursion did not change sides, until [its rounds became ours](recursive-union-loses-rows.md).

**Test.** `a_join_with_no_equality_whose_kept_side_does_not_fit_repeats_no_row` and `a_range_join_keeps_the_side_that_fits_whichever_was_guessed_to`.
