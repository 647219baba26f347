# Sending the query log's marks to other nodes first: built, and not adopted

**Problem.** A whole cluster may make 5,000 writes an hour to its archive. A proxy in front of MinIO counted those of six nodes for a minute each.
The log wrote marks at 14,340 an hour when busy, and at 7,134 with one question a second. Its rounds were 180 at most.

| Option | Why not |
|---|---|
| Mark less often | Each stream still has a first and a last mark. Twelve nodes that are each asked every 4 s would write 21,600 an hour. |
| Only a budget for each writer | Once it is spent, all disks could go back to images of any age unnoticed. |
| Name a loss whenever most voters restart | Every loss of power would raise an alarm. |
| **Every node witnesses every stream, and one saves all marks every 5 s** | |

Only the last was built. First marks keep a budget, so a lone question is still marked before its answer. The roster notices most voters going back by two rounds or more, with no mark at all.
The writer no longer has a mode for a late archive.

**What it gains.** By arithmetic, at most 1,260 writes an hour for short statements, in a cluster of any size.

**What it costs.** Each node syncs about four marks a second while the cluster is busy. If *all* nodes of a busy cluster go back to images of the last 40 s, 5 s of entries can go
unnamed. That was 0.25 s for each node.

**Decision.** Not adopted. It would save about $47 a month on a busy cluster, at S3's list price, by making the window of an unnamed loss twenty times as long.
Its 64 tests of the crate passed, and it never ran on a cluster. It is `experiments/query-log-witnesses/witnesses.patch`, against 54e25493.
[Batches](fewer-requests.md#the-query-logs-marks) later cut the writes with the same window.
