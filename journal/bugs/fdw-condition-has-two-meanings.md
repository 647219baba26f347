# Through `postgres_fdw`, a condition on an address had two meanings

**Found by.** An independent test of 0.4.0, run by a model. [Part of it was known](postgres-fdw-measures-hex-two-ways.md).

**How it showed.** `octet_length(sender) = 42` matched no row if PostgreSQL sent it here, and 9,002 if it computed it. An address in upper
case matched one row or none.

**Cause.** Clients are told that addresses, hashes and bytes are `text`. Here they are bytes, are padded to meet a topic, and match a literal in any case.

| Option | Verdict |
|---|---|
| Refuse `octet_length` and `md5` of them in every session | It breaks `octet_length(data)`, which the manual promises, and leaves the comparisons |
| Give such a session views that cast each column to text | Right by construction, but a join on addresses would no longer look them up |
| **In such a session, cast each use to text unless it is known to mean the same** | Chosen |

**Fix.** `plan/announced.rs`. A value keeps its type only as a result or key, under `count`, `min`, `max` and `IS NULL`, and when compared with
its own type or a whole lower-case literal. So look-ups have the same plans as before. The session is known by `SET search_path = pg_catalog`,
which `postgres_fdw` always sends. Its `application_name` can be changed.

**Two comparisons are refused**: with an address in upper case, and of an address with a topic. As text they match nothing. 0.4.0 matched
them, so an analyst who pastes a checksummed address would silently have lost all rows. Where PostgreSQL computes such a condition
itself it still matches nothing, as for any `text` column.

**Test.** The three tests that begin with `for_postgres_fdw_`, and `an_address_is_text_in_a_session_that_begins_as_those_of_postgres_fdw_do`.
