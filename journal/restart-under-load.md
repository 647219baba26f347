# A restart under load

[The third large run](where-the-time-goes.md) moved W 28 s after a restart of two zones, while the third was silent. The target is every kind of question within 20 s, and the aim 5 s.
An independent test, run by a model, had shown on one machine that the members worked on an outdated state, and that the steps of a founding ran in a row.

## The measurement

Six members, 18 stores and 18 query nodes in three zones had a state of 56 MB. Most of it was two funds of a million wallets, which were in the members' logs and not yet in their snapshots.
One zone's packets were dropped, and the other 28 nodes started from copies of the same disks, under 620 questions a second. The four members shared two cores and the other nodes five, on a machine that others were using.
The disks were in memory. Both builds were release builds, and the later one had extra log lines. Each ran twice, and both runs are given where they differ.

| Seconds after the start | Before | After |
|---|---|---|
| A generation is founded | 5.4; 5.5 | 3.7; 3.6 |
| It has a leader | 6.7; 6.8 | 4.8; 4.7 |
| The first node confirms W | 7.4; 7.5 | 5.1; 5.0 |
| Half of the nodes do | 8.4; 8.6 | 5.4; 5.2 |
| Half have answered for a fund | 11.4; 10.9 | 7.1; 6.9 |
| All have | 12.5; 13.3 | 8.7 |

A third run of the later build was worse: half had answered after 7.6 s and all after 13.9 s, and questions were refused until second 23. A profiler was attached, and the machine's load was over 70.
The disks were also 40 minutes old by then, so that cluster had a backfill to do. In the other runs they were under ten minutes old.

The changes were not timed apart, but each has a step of its own in the logs.

| Step | Before | After | Change |
|---|---|---|---|
| To the founding | 5.4 | 3.6 | Members call each other before they read their disks, and replay their logs meanwhile. The replay ended at 1.9 s. An address that has accepted no connection holds up no later survey |
| To a leader | 1.3 | 1.1 | The founder keeps the state that it writes. The rest is the second in which an earlier generation may vouch |
| To half of the nodes | 1.7 | 0.55 | The others make the first snapshot from their own logs, and then serve mirrors too |

Two changes came after these runs. The second for latecomers now counts from when the members at hand met, so the wait for silent ones covers it.
And a mirror that has resumed saves its state 15 to 30 s later. A new generation had made every node's save due at once.

The independent test's own script, whose four members share one core, then ran once on a release build with all of these. Half of its nodes confirmed W after 5.4 s under load, and after 5.5 s without.
On 0.7.0 that test had found 20.5 s under load.

## The head start

An [earlier entry](silent-peers.md) declined to have each member work out the first state, as a second way into a generation. It is still one way: Raft installs a snapshot. Only the bytes come from elsewhere.

We first meant to compare lineages, as mirrors do. That is too weak for a log with uncommitted entries. A request that misses its deadline is replaced by a refusal with the same ID, so two logs can have one lineage and different states.
So the member encodes its result, which it must do anyway to save it, and compares the hash with that of the founder's file. `rule.rs` is unchanged.

We did not shorten the wait for silent members when a majority has restarted, though no old generation can then be kept. It would save up to 1.5 s, and give a slow voter with the only newest disk less time than it has had.

## The connections

The query log's marks were the suspect for the thousands of connections after a restart. A log line in each handshake showed that they were not, at least with a folder as the archive.

| Opened for | Connections, in each run |
|---|---|
| Reads of files | 2,903; 2,649 |
| Reads of the index | 1,892; 2,290 |
| Writes of files | 610; 779 |
| Calls to the ledger | 532; 551 |
| The query log's witnesses and listings | 305; 261 |

A connection carries one call at a time, and nodes with cold caches read the emitters and the tip's segments with many calls at once. That is about 200 handshakes for each node, and was left as it is.
These counts are from after the witnesses were [bounded](bugs/query-log-calls-every-node.md), so they do not show what the marks had cost before.

## What is left

On one machine 3 s pass between the ledger's return and the last node's first answer, while 24 nodes fill their caches on five cores. A short profile had no single cause. The handshakes' arithmetic was the largest part, at over a tenth.
A mirror that has missed over 2 MiB still takes a whole state, which mirrors pass to one another. A member with an empty disk does too.
