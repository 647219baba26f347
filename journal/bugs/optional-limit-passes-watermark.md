# An optional limit past W was certified

**Found by.** An independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `block_time <= coalesce(timestamptz '2026-04-01', block_time)` gave a certified total for a quarter of which one
block was certified.

**Cause.** A constant beside data was ignored wherever it stood, so that `coalesce(to_block, 999999999)` could mean "no end".

**Fix.** A constant is a default only after data in `coalesce`, or in the branch of a `CASE` for NULL. Anywhere else it is a limit.
Even a default now needs a plain limit beside it if it could be a period's end: past W, but under ten times W or within 20 years.

The first version took a constant that is not NULL to be the choice, as 0.3.0 did where all were constants. But one may come from a
subquery with no row, or from the padded side of a join, and the next choice is then the limit. It also overlooked a default that is
text, such as `'2026-04'`.

**Cost.** `coalesce(to_block, 600)` with W at 511 needs `and block <= 511`.

**Test.** `no_spelling_of_a_limit_past_the_watermark_is_answered`, whose first eleven optional limits were seen to be answered.
The four that were added later are of forms that 0.3.0 or the first version answered on a demo.
