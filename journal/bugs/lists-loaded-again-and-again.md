# After a restart, every node loaded the lists of emitters again and again

**Found by** a run of 11 billion events on 69 nodes.

**How it showed.** After a total restart or a restore, holdings got `not_ready` for 60 to 100 s. Each node received about 1.4 GB meanwhile, for lists that should have some tens of MB.

**Cause.** We read it from the code, and did not reproduce it. Loading a list was all or nothing, and three things made a failure likely and dear:

- A keeper gave up after 5 s, as a question does. That failed the caller's whole load, so it asked all 16 keepers for everything again.
- A keeper that was silent for 120 ms was passed over, and the caller read the files itself. On a cluster that is starting, many are.
- If a file could not be read, every waiting question read all of history by itself, at once.

**Fix.** Each shard remembers how far it has got. For a long span a keeper takes as long as it needs, and has a scan's patience. Questions read by themselves one at a time, each from where the last ended.

**Test.** `a_shard_is_taken_up_where_its_unbroken_reads_end` checks the bookkeeping. No test shows the overload.
