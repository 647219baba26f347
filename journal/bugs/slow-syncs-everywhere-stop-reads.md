# Syncs of 2 s on every disk stopped all reads

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** With three nodes and ten questions a second for 90 s, 411 of 940 got no answer, and none did for 29 s. `status` named no disk, and said that W waited for the archive.

**Causes.**

1. The leader gave an append up after 1 s, before the voter's sync had ended. The repeat had newer entries, which needed another sync. So nothing was committed, and after 10 s the leader confirmed no reads.
2. A stream of the query log began with a sync of its file and then one of its folder. A line that came just after waited for three syncs, and so did one whose stream a round cut off. An answer waits for 5 s.
3. A store had 3 s for a copy of a round, which takes three syncs. So the spools were never released.

**Fix.** The leader waits up to 11 s for a voter that shows that it is at work, and still gives a silent one up after 1 s. The two first syncs of a stream run at once, and a round waits 2 s for lines that are on their way.
After a round that no store took, the next waits 10 s for them. A node reports a slow disk once three writes in 20 s have each taken over a second, and the reason for a stalled W begins with those nodes.

With the first cause alone mended, 74 of 900 questions got no answer. With all three, 1 of 901 did, again for the query log. Each figure is of one run.

**Left.** An answer can wait for two syncs of the query log, and rarely for more. So syncs of 2 s on every disk still fail a question now and then, and longer ones fail more. Some rounds still leave their entries in the spools.

**Longer syncs.** A test with syncs of 2.8 s under a stream of requests once got no write acknowledged, and was taken out unexplained. Commits had not stopped. A change needs three in a row (its own, a cut, and that it is recorded), and
each may just miss a sync. That outlasted the 11 s for which its sender waited. On three processes with syncs of 3 s, W went on and all 964 reads of it were answered, but 6 of 8 new users got 503 for a change that waited to be recorded.

Now the leader times its commits and tells every node, and a request waits for six of those more. Our first measure was the time between commits, and it helped nothing: the voters' syncs end at different moments, so
that is often near zero. An entry is timed from the log to the state instead. All 5 new users then got their answers, after 19 to 21 s each. The leader also waits for a vote, entries or a snapshot for as long as the voter shows that it is at work, since one whose disk hangs now says so.

**Cost.** A leader that commits nothing confirms reads for the time of one usual commit longer, and a dispute that nobody has recognised can wait so much longer too.

**Tests.** `a_disk_is_slow_after_three_long_writes_and_not_after_one_however_long` covers the report. `a_stream_of_requests_is_committed_although_each_sync_outlasts_a_calls_timeout` is back, with syncs of 3.8 s, so that every change outlasts the old limit.
