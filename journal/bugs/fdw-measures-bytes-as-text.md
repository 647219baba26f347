# Through postgres_fdw, computed bytes were measured as their hex

**Found by** an independent test, run by a model, which asked 166 questions both ways.

**How it showed.** `where octet_length(decode(substr(sender, 3), 'hex')) = 20` matched none of 18,008 transfers when it was sent here, and all of
them when PostgreSQL computed it.

**Cause.** [The fix for addresses](fdw-condition-has-two-meanings.md) made text of every value of bytes. But PostgreSQL is told that only
columns are text. It knows that `decode` and `sha256` give `bytea`. `length` of such a value saw the hex in earlier releases too.

**Fix.** These values stay bytes where they are compared, hashed, encoded or given to `octet_length`. Every other use would read or send
their hex, and is refused.

**Left.** A quotient has 30 places here and about 16 digits in PostgreSQL, so a condition on its later digits can differ. The manual says so.

**Test.** `for_postgres_fdw_computed_bytes_are_read_as_bytes_or_refused`.
