# A narrowed analyst went on fetching other funds' rows

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** An admin limited an analyst to one fund, and kept the token. A cursor from before still gave every fund's wallets.

**Cause.** Running statements, streamed replies and cursors were ended only by a change of the token.

**Fix.** The loss of any right counts as a revocation of what was begun before it. Added rights end nothing.

**Cost.** Such a user's PostgreSQL connections end, and must be opened again.

**Test.** `users_are_checked_limited_and_logged`.
