# A removed user went on downloading

**Found by** an independent test of the clients, run by a model.

**How it showed.** An analyst began a CSV export with `"stream": false`, and was then removed. They still read all 53 MiB of it.

**Cause.** The code that sends a body checked rights for most replies, but left SQL's of unknown size to the engine. A spooled file looks like one, and its query has ended. The new test showed more: a streamed file also came whole once the engine had made all of it. Whole replies to reads such as `/v1/funds` were exempt too.

**Fix.** `server/src/http/reply.rs` checks before each part of 256 KiB of every body. The one exception is a reply of one part to a change, since that change may be what has ended its sender's token. A streamed file that is cut in mid-row has that row closed, and then gets the usual last line with the reason.

An independent test of that fix, run by a model, got 61 MiB over PostgreSQL, whose writer took each batch of 8,192 rows whole. It now checks before each MiB.

**Tests.** `a_removed_user_gets_no_more_of_a_large_batch_over_postgres`, and `a_removed_admin_gets_no_more_of_a_reply_that_has_begun`, which now has the log, JSON, streamed and spooled CSV, and spooled Parquet.
