# Through `postgres_fdw`, `md5` and `octet_length` of a hex column have two meanings

**Reversed.** It is [fixed](fdw-condition-has-two-meanings.md), for such sessions alone.

**Found by.** An independent test, run by a model, as a lead. It was then repeated with PostgreSQL 15.

**How it showed.** On an imported `transfers`, `select octet_length(sender)` gives 42, and `where octet_length(sender) = 42` matches no row.
`md5(sender)` differs from the direct answer too.

**Cause.** Clients are told that addresses, hashes and bytes are `text`. What PostgreSQL computes itself sees that text. What it sends here,
such as a condition, sees the bytes, as the manual says of these functions.

**Not fixed.** Each side does what its manual says, and the statement that `postgres_fdw` sends is one that a user may write. To see the text here, or to
call the columns `bytea`, would change answers that the manual promises. With `OFFSET 0`, as the manual advises, all calls see the text, and
`md5(decode(substr(sender, 3), 'hex'))` gives the direct answer on either side.

**Test.** `known_issue_an_address_that_clients_get_as_text_is_measured_as_bytes`.
