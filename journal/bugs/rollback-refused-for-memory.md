# A JDBC user with no memory left could not roll back

**Found by** an independent test of SQL, run by a model. [An earlier fix](prepared-statements-exhaust-memory.md) had brought it.

**How it showed.** 28 connections of one user each had a partly read result. `rollback()`, which would have freed them, failed as busy on all 28.

**Cause.** Only the unnamed statement was free of charge, and JDBC prepares `ROLLBACK` under a name.

**Fix.** Each connection has 64 KiB to spare for statements and portals that start no query. It is used only when the user's memory refuses one,
or the connection's limit on statements or portals does, which had the same fault.

**Options.** Leaving all such statements free would let each connection keep 2,000 of them uncharged.

**Cost.** Up to 64 KiB a connection is charged to nobody. A client that fills it, with some 200 such statements while it has no memory, must close one or use no name.

**Tests.** `a_user_with_no_memory_left_can_end_and_close_things_under_any_name` and `a_connection_that_is_full_of_statements_can_still_prepare_a_rollback`.
