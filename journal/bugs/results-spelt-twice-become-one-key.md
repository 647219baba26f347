# Two spellings of one value were miscounted as keys of grouping sets

**Found by.** An independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `select lower(fund) a, LOWER(fund) b ... group by rollup (a), b` gave each detail row twice, and no subtotal. 0.3.0 refused
that one, but had the fault with `time::date` beside `date(time)`, and `+block` beside `block`. A result `btrim(s)` kept its value in the
totals of the key `trim(s)`.

**Cause.** The checks for equal keys compared them as written, and a later step gave them one spelling. That step did not know `trim`,
`~~` or a quoted field of `extract`.

**Fix.** The checks compare keys as they will be planned, and those three forms are respelt too. A `ROLLUP` with a key in two spellings is answered.

**Cost.** Two keys that PostgreSQL tells apart and that are planned as one are refused, as they already were in one spelling.

**Test.** `a_key_of_grouping_sets_is_known_in_each_spelling`.
