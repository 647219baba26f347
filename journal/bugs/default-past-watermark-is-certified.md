# Some defaults past W were certified

*This fix was replaced by [a list of allowed uses](../watermark-rule.md). All that it refused still is, and some that it answered now needs an upper limit.*

**Found by.** An independent test of SQL against PostgreSQL, run by a model. 0.3.0 has it too.

**How it showed.** With W at block 1279 on 1 January 2026, `block <= coalesce(DATA, 1280)` was certified. So were defaults in March 2026
that were written as an epoch, as `YYYYMMDD` or as `YYYYMM`.

**Cause.** A default was judged where it stood, as a block or a year. Neither the operator nor the other side of the comparison was known there.

**Fix.** A default is followed to its comparison. The other side is evaluated there, at W and at the point from which a default means "no end".
The earlier judgment stays as well: it alone covers a default that is computed with other data before it is compared.

There it is also read as W + 1, as seconds or milliseconds since 1970, and as `YYYYMM` or `YYYYMMDD`.

**What I first got wrong.** Any default beside a form that cannot be evaluated was refused, so `block * 100000 + tx_index > coalesce(x, 0)` was.
A second independent test found that (`default-of-zero-is-refused`). A number up to 0, and a time that ends no open period, now pass.
A third found 2147483647 read as the year 2038 (`int-max-default-is-refused`), so that number means "no end" there.

**Cost.** A positive default that is compared with such a form needs a plain upper limit beside it, however far it lies.

**Limit.** A default on a scale of the query's own that is mixed with data before its comparison counts as data, which is not judged.

**Test.** `no_spelling_of_a_limit_past_the_watermark_is_answered` and `grouping_cyclic_parts_and_limits_from_data_are_answered`.
