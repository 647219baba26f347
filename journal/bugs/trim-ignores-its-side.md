# `trim` with a side and a comma trimmed both sides

**Found by.** An independent test of 0.3.0, run by a model. Only its description was kept, so the case was made again from that.

**How it showed.** `trim(leading 'xax', 'x')` gave `a`, and PostgreSQL gives `ax`. A third argument was passed over.

**Cause.** The parser drops the side when it meets the comma.

**Fix.** Our dialect reads `trim` itself, by PostgreSQL's grammar.

**Test.** `trim_keeps_to_its_side_however_it_is_written`.
