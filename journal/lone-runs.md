# First runs stay with their writers alone

## The problem

Between machines, [four fifths of a backfill's cost is moving bytes](where-the-time-goes.md#the-limit), and the bucket's cost most. It took every leg twice: in a first run, and again once that was merged.
A first run can be made again from the events, so it need not outlive its writer. A prototype that gave it one copy took 29% off the bucket's bytes. But two of its six runs with a frozen node stalled, and nobody knew why.

## The design

Such a file is *lone*. The trusted core gains a check that only a first run of the index by account lists one, and two calls that give runs up.

| Question | Chosen | Not chosen |
|---|---|---|
| Who gives a run up? | The ledger, in the step that lists its holder as down, drops its copy or removes the node. No state then has a lost lone file, so `status`, `check`, repair and the choice of merges needed no special case | A worker with a timer, as for other runs and in the prototype. Everything that looks at lost files would have to know of these, and readers would meet them meanwhile |
| What becomes of its merge? | It keeps its finished shards and its first sum. The runs that are rebuilt over just those blocks become its inputs. Fingerprints add up, so the check at the end is the same | Dropping it. By arithmetic, six paused nodes of 96 are in nine of ten merges of 35 runs, and a node that is often silent for 2 s could keep a merge from ever ending |
| Who rebuilds? | All workers, by a hash of the segment, at once | The segments' other holders, who are two nodes |
| What if it is never worth merging? | The leftovers are merged when history has no hole, even one alone | Copying it as it is, which would leave it off its owners and cost each question a call |
| What if the disks are small? | A store gives lone files a quarter of its room, since they cannot be evicted. Further ones go to the bucket as before | |

The locator keeps its copies. It has under 3 bytes an event, and its checksum depends on the order of a merge's inputs.

## The stall

A read from a silent store waits 10 s, which is right if failing would fail a question. But a large read seeks many groups of accounts in a shard, a few at a time, and tries them all before it gives the run up.
So whoever had begun before the ledger gave the run up waited 10 s many times over. A merge's shards waited once, and kept their workers' places meanwhile.

**We first failed to repeat it.** With a freeze in mid-backfill and the old reads, all holdings came after 23 s, against 15 s. It takes a freeze just as the last range is stored, when large reads of first runs begin:

| Frozen at the end of backfill | W | All holdings | Nothing owed |
|---|---|---|---|
| Lone runs, with reads that wait | 9.6 | **129.6** | 129.8 |
| Lone runs, with reads that end once the holder is listed as down | 9.2 | 19.9 | 24.7 |
| Copies | 10.2 | 20.3 | 21.9 |

In the first, history had all of its runs again at 15 s, and two jobs then kept their leases until 101 and 123 s. We take them for funds' sums, though `status` does not name their kind. Each row is one run.

## Both designs under faults

[The script](../experiments/lone-runs/run.py) runs twelve nodes in three zones beside MinIO, on 30M dense events. [A patch](../experiments/lone-runs/switches.patch) makes runs, shards and merges small, so that merges go on throughout, and counts bytes.
Its `LP_COPIES` gives the loser, which stores first runs as 0.7.0 (c0a7ceb7) does, with every other change of this entry. These are release builds on eight cores of a shared, busy machine, with the files in memory. Every answer was right.

Each cell is one run of seed 7502: seconds to all holdings, and until nothing is owed. Bytes an event are between nodes, and to the bucket.

| Fault at 55% of history | Lone, seconds | Copies, seconds | Lone, bytes | Copies, bytes |
|---|---|---|---|---|
| None | 18.0, 19.3 | 17.9, 19.1 | 126, 67 | 140, 97 |
| None, with seed 7503 | 15.5, 17.1 | 17.0, 18.8 | 130, 68 | 147, 98 |
| A node paused for 20 s | 20.3, 21.8 | 14.4, 17.7 | 134, 68 | 135, 97 |
| A node frozen | 15.0, 16.6 | 17.0, 30.5 | 121, 67 | 148, 99 |
| A node destroyed | 14.7, 16.1 | 19.0, 19.2 | 123, 67 | 138, 98 |
| A zone frozen | 23.2, 26.2 | 21.9, 29.3 | 140, 67 | 158, 96 |

**Lone runs take 30% off the bucket's bytes and 18% off all that is sent, and we keep them.** MinIO used 13 to 16 CPU-seconds in place of 18 to 24. On loopback bytes are cheap, so the seconds show only that no fault stalls either design.
They differ by less than runs of one design do: the pause outlasts the backfill, and so is the freeze again. The gain comes from fewer copies, and [the fourth large run](where-the-time-goes.md#the-fourth-run) has its bytes between machines.

With the zone lost and merges dropped whole, the figures were 21.6 and 29.4 s, and 145 and 69 bytes. So at this size keeping shards gains little, since a merge takes two seconds. We keep it for the large size, where one shard alone takes half a minute.

### What went wrong on the way

**The first build lost on time.** With seed 7501, nothing was owed after these seconds:

| | None | Frozen | Destroyed | Zone |
|---|---|---|---|---|
| Lone | 29.5 | 30.8 | 28.3 | 30.5 |
| Copies | 25.0 | 25.1 | 21.2 | 33.3 |

After each fault the answers came as soon, and 7 to 10 s of work followed. By reading, the last merge had under 20 runs around it, and so rested and yielded to sums. A merge is now urgent while any run is lone, and the table above has that.

**Legs in a lost node's memory** waited 90 s or more during a backfill, and afterwards until no run had been written for 5 s. With the zone lost, no node had work from second 17 to 22.
They are now due after 30 s during a backfill and at once after it, and all workers share them. The last of these changes came after the runs above, and has only its test.

## Every byte that is still sent

Bytes an event with no fault and seed 7503, counted at each call and each write. A byte between nodes counts once.

| | Between nodes | To the bucket | With copies |
|---|---|---|---|
| Segments | 35.6 | 35.6 | The same |
| First runs | 0 | 0 | 18.3 and 30.0 |
| Reads of runs: merges' inputs, and the emitters' facts | 34.6 | | 35.4 |
| Merges' shards | 28.2 | 27.9 | About the same |
| The locator, written and read | 5.6 | 2.8 | |
| Tables of emitters and funds' sums, written | 2.8 | 2.2 | |
| Other reads: those tables and sums, by every node | 16.3 | | |
| Seeks for sums and for the closing answers | 5.5 | | |
| The ledger: mirrors 2.6, members 0.6, requests 0.3 | 3.5 | | |
| The tip | 0.4 | | |
| Repair and balancing | 0 | | |
| **All** | **130** | **68** | 147 and 98 |

The rows of reads also count those that were dropped, so they add up to a little more. The sources sent 57 bytes an event in a rehearsal between machines. Read-backs and small files that are uploaded later were not counted.
These stores had room, so nothing was evicted.

### The limit, anew

Whatever is kept goes to one other store and to the bucket, and a leg must cross once more to be sorted. Here that is 2 × 68 + 28, or 164 bytes, and the nodes sent 198. At 11B events, where an event keeps 79 bytes, we estimate 193.

| For one event at 11B | ns |
|---|---|
| Computing, as before | 370 |
| The nodes' tunnels, at 3.9 ns: 60 bytes fetched, 193 sent and 114 received | 1,430 |
| The bucket, at 10.6 ns: 79 bytes | 840 |
| **All** | **2,640** |

On 398 cores that is **73 s, or 380,000 events a second for each core**, where we had counted 480,000.

### What is left

First runs' copies were the largest waste, and **we removed no other.** Half of the remaining 34 bytes are the other reads. By their files' sizes much of that is each node reading the table of a million contracts, which does not grow with history.
Reads of runs exceed their legs by 7 bytes, probably in facts and at the borders of these tiny shards. The locator's first runs waste about 3.

The largest item that could go is a segment's second copy on a store, at 36 bytes. A crowded cluster already does without it. Elsewhere it is why a lost store sends no question to the bucket, so we left it.
