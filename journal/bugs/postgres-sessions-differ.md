# `AND CHAIN` opened a transaction, short `FETCH`es were refused, and four settings were not reported

**Found by** reading the protocol's specification (K67), and an independent test of the clients, run by a model.

| What a client did | It got | Cause |
|---|---|---|
| `COMMIT AND CHAIN` with no transaction | One that it had not asked for, so its later queries kept one block. PostgreSQL gives `25P01` | No check |
| `FETCH 2 c`, `FETCH ALL c` | A syntax error | The parser demands `FROM`. The earlier fix knew only `FETCH c`, and now one function reads every forward form |
| Waited to be told `application_name`, `session_authorization`, `in_hot_standby` or `default_transaction_read_only` | Nothing | Only the time zone was followed. Now every reported setting is |

An independent review of this fix, by a model, found two more. `MOVE` got a syntax error and `LISTEN` "read-only", where what is not supported is to be refused
by name. And a NUL in `application_name`, now that it is reported, would have made a malformed message. Their tests are `move_and_listen_are_refused_by_name`
and `a_setting_that_is_reported_cannot_hold_a_nul`.

**Cost.** Twelve settings are compared before each "ready".

**Tests.** `only_a_transaction_can_be_chained`, `a_fetch_needs_no_from`, and the protocol's cases in
`the_catalogue_and_the_limits_hold_before_any_block_is_certified`. All three failed before the fix.
