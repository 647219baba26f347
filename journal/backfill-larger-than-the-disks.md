# A backfill that is larger than the disks

Eviction had only been tried with `cache_mib`, on disks that had room beyond it. On disks that really were small, a backfill never ended.

Six nodes in three zones each had a file system of 200 MB. They shared four busy cores with MinIO and the source, and history was 60M events, or 2.85 GB. Each row is one run.

| | Result | Written to the bucket | Read from it |
|---|---|---|---|
| Before | Still at block 87,935 of 96,000 after 156 s | 4.7 GB by then | 3.0 GB |
| After | W after 49 s, and every answer right after 54 s | 2.8 GB | 2.2 GB |

The changes were timed only together.

| Cause | Change |
|---|---|
| Backfill wrote two copies, and each was read back before it went | It writes one once two will not fit. A second copy goes unread. At first it also went while the bucket was gone, which a review showed could leave one copy anywhere. |
| Backfill outran eviction. Stores stopped taking writes, and uploaded work was thrown away | It waits at 90% of the disk. |
| Any old view kept evicted copies on the disk | A full disk deletes them, since such a view lists the bucket's copy too. |
| Copies that awaited collection filled a disk whose listed copies were under the limit | They count too. |
| Records were evicted with the events, though every answer needs one | They rank with the indexes. |

Writing no local copy at all would save more, but one copy never suffices for a commit.

## What still fails

With 70 and 80 MB for each node, one segment or rollup is a tenth of a disk or more, and the ledger's files take much of the rest. Stores were then marked full hundreds of times.
At 80 MB, 50M events reached W after about four minutes, with stores that held a tenth of them. Their answers were not compared with the oracle.

## Two wrong guesses that 11B events showed

**A limit of 128 requests for each node seemed enough.** A scan's requests have 4 MB, so 63 restored nodes could ask for 32 GB at once. Requests ran out of time, and a sum over all history never succeeded.
Large requests now have eight turns of their own, and a read waits for as long as the bucket replies to others.

**Stores with room seemed a good stand-in for a slow bucket.** The bucket was only saturated. Writes gave it up, 14 GB queued to be sent again, and W waited 42 s for them at the end.
A bucket that replies now sets the pace.

Neither change has been run at that size.

## Left as it was

**A cold wallet** takes over 100 requests, and MinIO spent 1.5 to 2.5 ms of CPU on each. Joining the requests for neighbouring chunks would save at most a sixth.

**A warm question's wait for the bucket**, by reading the code, is for the query log's first mark. That takes two requests, after each round and after 3 s of quiet. Letting the voters' word suffice would end the wait.
But the loss of a lone question could then go unnamed if the disks went back to images of any age. Opening the next stream during a round would hide the first case, and was not built.

**Repair keeps its own loop.** `jobs::Runner` starts independent jobs and backs off those that fail. A round of repair is one lease and one commit, and its failures change the next plan.
The runner would replace about twenty lines, and need the planner behind a lock.
