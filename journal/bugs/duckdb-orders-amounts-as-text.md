# In DuckDB the larger of 9 and 1000 is 9

**Found by.** A model's review of 0.6.0's known issues.

**How it showed.** `max(amount)` of an attached table compares text, with no error. An address in upper case matches nothing in an `IN` list.

**Cause.** DuckDB computes both itself, from rows that are right. It [is given amounts as text](../bi-tools.md), since it would round a `numeric` to a float.

**Options.** Each was tried with DuckDB 1.5.5 against PostgreSQL, on a table of 9, 1000 and 2^256 − 1.

| The column is announced as | DuckDB |
|---|---|
| `numeric`, or `numeric(78,0)` | Reads a `DOUBLE`, so sums are rounded |
| A domain named `bignum`, `varint` or `hugeint` | Reads a `VARCHAR`. Its scanner maps a fixed list of names, and none to `BIGNUM` |
| `numeric(38,0)` | Orders and adds rightly, but reads 2^256 − 1 as **-1**, with no error |
| The same, while the server fails any scan that meets a larger amount | Not built. Unlimited approvals have that amount, so `approvals` could not be read at all, and one false token would do the same to `transfers` |
| Text, padded with zeros to 78 digits | Orders rightly, but `amount in ('9', '1000')` then matches nothing, with no error. Negative amounts would still be out of order |

No type makes DuckDB compare addresses without their case, since it takes no collation from the server.

**Outcome.** Not fixed. Every option trades this wrong answer for another, or for tables that cannot be read. It is a limit of what a client computes, and [the manual](../../docs/bi-tools.md#duckdb) gives the cast.
