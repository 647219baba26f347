# Some catalogue answers and floats were spelt otherwise than in PostgreSQL

**Found by.** A comparison of 162 catalogue and parameter queries with PostgreSQL 15; see [the protocol](../postgres-protocol.md).

**How it showed.** `SELECT 1 FROM pg_inherits ORDER BY count(*)` gave no row, `SELECT 'funds'::regclass` an OID, and
`quote_ident('user')` no quotes. The float 1e15 was written with all its digits. A `real` of 0.1 had one value in text and another
in binary.

**Cause.** The folding of empty system tables looked for aggregates only among the results. A `reg` value was named again only in
a cast to text. `quote_ident` knew only the parser's keywords. The protocol had a second way to write floats, and read the text of
a `real` as a double.

**Fix.** Each now follows PostgreSQL. The 162 queries were not kept, so the others that spelt a number or a time otherwise could
not be tried again. A `numeric` still has no trailing zeros, a `real` still arrives as a `double precision`, and a NUL, which
PostgreSQL's text cannot hold, as U+FFFD.

**Test.** `the_catalogue_and_the_limits_hold_before_any_block_is_certified`, and for `real`,
`a_parameter_has_the_type_of_its_first_use`.
