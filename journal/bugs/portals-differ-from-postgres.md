# Five sequences of messages were answered otherwise than by PostgreSQL

**Found by.** A comparison of 0.4.0 with PostgreSQL 15, run by a model.

**How it showed.** A portal outlived `ROLLBACK TO` an earlier savepoint. `FETCH` and `CLOSE` did not find a portal. `SHOW` completed as `SELECT 1`. `DISCARD ALL` worked inside a transaction.
Parse and Bind worked in a failed one. No answer was wrong.

**Cause.** PostgreSQL has one kind of object for portals and cursors, and we have two.

**Fix.** A portal remembers its savepoint, and becomes a cursor when a `FETCH` names it. It keeps its result formats, or a later Execute would get text where it had asked for binary.

**Test.** The last three in `tests/postgres/sessions.rs`, and `messages_follow_the_protocol`, which had expected the wrong tag.
