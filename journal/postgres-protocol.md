# The PostgreSQL interface: our own session, and a catalogue by rewriting

## The server

datafusion-postgres had been tried before this work: it refused 256-bit decimals, and let psql read and write files.
That left pgwire, either its server or only its messages. We took only its encoders. A transaction here owns a bound, a
portal owns a running query, and each statement must be logged before its rows, which is most of a server anyway. Its
decoder for Bind reads counts and lengths without checking them against the message, which would panic, and it replaces
bytes that are not UTF-8, which would change a parameter silently. So `wire.rs` decodes the ten messages that a client
sends.

## The catalogue

The plan was datafusion-pg-catalog. Reading it changed that. It derives column types from Arrow's, where our exact
numbers are bytes, and it answers the queries that DataFusion cannot plan by matching their exact tokens, so each new
version of a client can break it. SQLite and a small interpreter were considered too. None of the three was built.

Nearly every query that DataFusion cannot plan reads a table that is empty here: indexes, defaults, policies,
publications. So one rule replaces the list of known queries: a SELECT that inner-joins an empty table has no rows,
whatever else it says. The other tables are views in one SQL file, put into the statement that names them. An ordinary
statement pays for two walks over its syntax tree, and a connection pays nothing.

What the real clients then found:

- psql's `\d transfers` failed because the rule took an aggregate inside a subquery for one of the outer SELECT.
- JDBC's `getTypeInfo` and psql's `\dT` have a correlated subquery on a table that does have rows. It is wrapped in `max`,
  with a check that there is only one row.
- SQLAlchemy 2.1 escapes LIKE with a slash, and passes a setting's name as a parameter. 1.4 does neither.
- pandas 1.5's `read_sql_table` gave floats for NUMERIC even with `coerce_float=False`. The driver had exact decimals.

## Against a real PostgreSQL

We gave PostgreSQL 15 the same tables, and sent both servers 162 catalogue queries and statements with parameters, chosen
by reading the rewrites for weak spots. 59 answers differed, and 10 do now. Six of those spell the same number or time
otherwise, two show a `regclass` or `regtype` as its OID, one quotes fewer keywords, and `SELECT 1 FROM pg_inherits ORDER BY
count(*)` still has no row. 24 are refused where PostgreSQL answers.

- The parser gives `ANY (SELECT ..)` the same node as a subquery that yields one value. So it was wrapped in `max`, or folded
  to NULL if it was empty, and `oid = ANY (SELECT ..)` matched one table at most.
- A list's cast was dropped, and its items were compared as text: `95 >= ALL($1::int[])` held for `{9,100}`. This one
  reached chain data too. Each item is now cast, and a list with no type is refused after `<` or `>`.
- The folding of empty tables knew nine aggregates. With any other, or with `ROLLUP`, the row of totals was lost.

Reading the protocol's specification found more. Whatever followed a NUL in a statement was dropped unseen, as were bytes
after a binary array. A named Parse or Bind destroyed the unnamed statement or portal. Data sent ahead for a refused `COPY
FROM` ended the connection. `SET statement_timeout` did not hold for the rest of its own message. A parameter was copied at
each use without limit: a list of 20,000 items that was used 300 times ran past 20 s.

## Against the protocol's text

We then read the overview, message flow and message formats in PostgreSQL 15's manual, and pgwire 0.41.2's encoders.

- Each Sync must get one ReadyForQuery. The new check for bytes after a message's contents had left a faulty Sync without
  one. That is mended.
- A cursor is a portal, so Close now closes it.
- pgwire refuses some messages over 30,000 bytes, after it has written their type. Our longest of those is the list of
  unknown protocol options, which a start-up message's 10,000 bytes bound.
- These differences stay. A simple query leaves the unnamed statement and portal alive, and closing a statement leaves its
  portals. A FunctionCall ends the connection with an error. `application_name`, `session_authorization`, `in_hot_standby`
  and `default_transaction_read_only` are not reported unasked.

## Through real drivers

We sent PostgreSQL 15 and a demo the same 739 statements with parameters through psycopg 2 and 3, asyncpg and pg8000, and a
smaller set through JDBC and node's `pg`. Plain values came back right in text and binary. The faults were in types that
changed after they had been described.

- JDBC describes a statement's first portal, and reads later answers by that. A `numeric[]` of whole numbers became a list of
  `bigint`, so after `{1,2}`, the sum of `{1.5}` was read as 562949953421313. A list's items now get its type wherever it
  stands, and an answer that is not described again is held to the last description.
- In text, a column described as `bigint` could hold `2.5`. pg8000 raised an error in the middle of the answer, and from then
  on gave each query the rows of an earlier one.
- asyncpg cuts the fraction off a number that it is told to send as an integer. In `sum(x) / count(*) > $1` it was told so,
  because the planner types a parameter before the quotient becomes exact. Beside a bare `sum` of integers or an `extract` of
  hours, a parameter is still a `bigint`, as they are.
- A `bytea` parameter was text, so `md5` and `octet_length` read its hex. Years before 1 were written in ISO 8601's way, and
  node's `pg` made NULL of such a date.
- Execute's row limit did not hold for `FETCH`. PostgreSQL keeps the unsent rows, so that the cursor ends after the whole
  `FETCH`. We only count them, and the next `FETCH` skips them.
- asyncpg asks about `bigint[]` before it sends one, with a recursion inside a correlated subquery. It is the one query that we
  know by sight, by its CTE's name and columns, which are the same in 0.27 and 0.32.
- These differences stay. A zone in the start-up message is passed over, since JDBC always sends one. `ORDER BY $1` takes an
  integer as a position. A `real` arrives as the `double precision` of the same value.

## A transaction's bound

Holding the ledger's view for a whole transaction would keep its files for as long as a notebook stays open, since psycopg
opens a transaction unasked. Ending idle transactions would break those notebooks. So the view is dropped after a minute,
and the block is found again by number and checked by hash. After 70 s idle, a transaction still read block 1343 while W
was at 1535.

## Speed

A release build, three nodes and 5M events, on a 32-core machine under a load of about 100 from other work. Latencies are
medians of 200, alternating between the interfaces, from Python. Exports are three runs of 2.25M transfers, 556 MB.

| | HTTP | PostgreSQL |
|---|---|---|
| Connect and `SELECT 1` | | 2.1 ms |
| `SELECT 1` | 1.5 ms | 1.1 ms |
| One block by number | 1.9 ms | 1.6 ms |
| Export as CSV | 2.6 to 3.3 s, 2.9 CPU-s | `\copy`: 1.5 s, 1.8 CPU-s |
| The same rows printed by `psql -At` | | 3.6 to 4.1 s, 1.9 CPU-s |

CPU is the node's. It is the same for `\copy` and for a plain SELECT, so the difference is probably psql's own buffering
and printing. Nothing was tuned after these runs: rows were written in place and encoded four batches ahead from the start.

Testing here found two faults in the engine. A sum of 19,000 terms overflowed the stack, because it was cloned before its
depth was checked. And a nested-loop join kept every wide thread busy after its client had gone, although the test of
cancellation passed: that test saw only that the client got its error.

## SCRAM

It was considered again and left out. SCRAM needs a salted verifier made from the password, and the ledger keeps only a hash
of each token, from which none can be made. Every user would need a new token, and the ledger a new field. A token is 256
random bits and travels only inside TLS or over loopback, so little would be gained.
