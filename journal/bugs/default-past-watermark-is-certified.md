# Some defaults past W were certified

**Found by.** An independent test of SQL against PostgreSQL, run by a model. 0.3.0 has it too.

**How it showed.** With W at block 1279 on 1 January 2026, `block <= coalesce(DATA, 1280)` was certified. So were defaults in March 2026
that were written as an epoch, as `YYYYMMDD` or as `YYYYMM`.

**Cause.** A default was judged where it stood, as a block or a year. Neither the operator nor the other side of the comparison was known there.

**Fix.** A default is followed to its comparison. The other side is evaluated there, at W and at the point from which a default means "no end".
The earlier judgment stays as well: it alone covers a default that is computed with other data before it is compared.

**Cost.** A default that is compared with a form that cannot be evaluated needs a plain upper limit beside it, however far it lies.

**Open.** Such a default is still read only as a block, a year or a time, so an epoch or W + 1 passes there.
`known_issue_a_default_that_meets_other_data_is_judged_only_as_a_block_a_year_or_a_time` shows it.

**Test.** `no_spelling_of_a_limit_past_the_watermark_is_answered`, with six more limits.
