# Indexes first, in two zones

**Problem.** [At 11B events](full-size.md#a-zone-lost) the disks did not hold history twice. When a zone was lost, the bucket was read at 1.7 GB a second, and 24 to 76% of the questions got no answer.
Reading the code showed five causes beyond the lack of room.

| Cause | Now |
|---|---|
| A segment's records were written with its events, so to one store. Answers need them for their block's hash | They count as an index |
| Beside a bucket, nothing ever made a second copy. After a restore, every index had one | A store in another zone fetches it from the first |
| The only copy of recent events outranked the second copy of an index | [Seven classes](../docs/internals/archived-files.md#what-a-store-keeps), with both copies of an index on top |
| All survivors fetched the lost zone's files at full speed, and recent ones evicted other only copies | They yield to questions, and evict only spare copies |
| Each of 32 ranges of keys was drawn to a set, and always to the same two of its stores | Each store leads an equal stretch of the keys |

## The draw

Thirty-two draws among 23 sets leave a quarter of the sets with no range, and give the unluckiest three or four. At 11B a range is about 7 GB, so such a store could not hold its indexes even without events,
while others had none. Small clusters hide this: 16 ranges on three sets come out about even.

More ranges would multiply the files of every small run. So small runs keep their 32, dealt evenly, and a run with eight shards or more in each range places each shard by itself. On 69 stores the fullest then has 16 of 1,024 copies, where the mean is 14.8.

It has two prices. A key whose range crosses into the next set takes two calls at once in place of one, which is about a third of the keys on 69 stores. And a new store shifts most stretches, so more keys take two calls until their runs are merged.

## Second copies while a zone is down

Making them all again would take the room of a third of the indexes from the only copies of events, and send more movements to the bucket, against a second failure that the bucket already covers.
So a copy on a store that is down still counts when a copy is ranked. The stand-in gets only free room or that of spare events. Once the node is removed, or comes back empty, the second zone outranks events again.

None of this begins while an index is merging over 16 runs. Those are a backfill's first, and copying or balancing them would only slow their merges.
The first rule went by the number of all runs. A long history keeps over 32 for good, and would never have had its second copies.

## Yielding

We looked for a sign that a node is busy with questions. Its count of reads will not do, since following the tip alone makes ten a second. So a refill is always paced, and slower while this node's questions miss.
For 47 nodes of three cores that is 300 MB a second at most, in place of all that the bucket gives. The only copy of an index is not paced: questions cannot be served from the bucket at the target's rate, so that fetch is their cure.

## What was measured

Six stores in three zones had a bucket, 6M events of 360 MiB, and 95 MiB of cache each. One zone was killed, and the other four nodes were asked 400 questions about holdings right away. Each row is one run.

| | Unanswered | Their reads of the bucket | Refill from the bucket |
|---|---|---|---|
| Before | 0 | 557 | 50 MiB |
| Now | 0 | 0 | 21 MiB |

With 130 MiB of cache, neither version read the bucket for holdings.

**Neither the pace nor the Musts at 11B were measured here.**
