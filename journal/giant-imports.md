# A giant import, made by all workers

*The index that this describes was replaced by [the index by account](index-by-account.md).*

**Problem.** On the [full chain](eleven-billion-with-indexes.md) a fund of 40,000 wallets was answerable after 51 s, and its patch was one task that
had not ended after five minutes. Reading the code gave four causes. They were removed together, and not timed apart.

| Cause | Now |
|---|---|
| One worker took in all the legs, some 2 GB, a window at a time | *Strips*, dealt round all workers |
| No commit came for 4 s, so the question took the patch for stuck and scanned all history beside it | It waits while a patch is leased and one was committed within 30 s |
| The question chose its shards before any file showed its size, so one node summed a million tokens | It waits first, and chooses then |
| The locator fetched every hit of 40,000 wallets, only to find that they were too many | It tries 256 keys, then 1,024, and stops at too many |

## Where to cut

| Option | Why not |
|---|---|
| One job that has others write tiles under its lease | A lost node loses everything, and the commit lists thousands of files |
| Strips of a fixed number of segments | Nodes whose views differ cut differently, and the sums end where no remembered balance does |
| A strip for each fold of one level | |

Folds are a grid that all nodes already agree on. The first job asks the locator how many pages there are, writes one segment's patch with the level in
it, and ends. That is how the others learn of it, with no new command.

With strips alone a look-up would read 344 sums, which are hardly smaller than the legs, since a giant's tokens seldom repeat within 64 segments. So
strips are *joined* along the folds above. A join adds one sum and keeps the files, where a merge would write every leg again.

Tiles grew from 256 KiB to 1 MiB, since every node checks every tile for loss at each look, and a giant had about 9,000.

With 3B events on 32 workers of 4 cores, the giant was answerable after 13.9 s, in one run. That is about 4.7 GB from each disk, so we take the disks
to be the limit now.

## Not hurting other funds

`harness onboarding --events 30000000`: three nodes and the load on one otherwise idle machine of 8 cores, one node killed. No question failed in any run.

| | An import: median, worst | The giant | Other funds: p99 |
|---|---|---|---|
| Strips, and a low priority for patches | 135 ms, 2.8 s | 3.8 s | 293 ms |
| The same, later | 149 ms, 2.8 s | 2.5 s | 131 ms |
| New funds' scans too, shared with their patches | 84 ms, 3.3 s | 2.6 s | 160 ms |
| The same again | 40 ms, 2.3 s | 2.3 s | 71 ms |
| And again | 31 ms, 1.8 s | 2.5 s | 55 ms |

So the last version met the 100 ms in two runs of three. Its miss was in the first six seconds, with a cold page cache. The machine is virtual, and its speed
varied by 1.7 times between runs, so the rows show a direction only. Nothing gives a question's disk reads priority over a scan's.

We had first given only patches and long scans a low priority, through the threads that `store::blocking` uses. The profile showed why that was not enough.
A few pages are searched where they are asked for, so most of an ordinary import's scan ran on the threads that answer look-ups. And the patch ran at the same
moment as the question, so looking in the question's cache found nothing: its threads took 61 of the machine's 263 CPU-seconds.

## A mistake

The first version lowered the bar for waiting for every fund, in proportion to the blocks that lacked files. The model test that takes stores down went from
about 2 minutes to over 4: nothing was coming, and each small question waited a second to find that out. Only a fund that is being made in strips waits so.

On the full chain this was not enough: [eleven-billion-again](eleven-billion-again.md#imports-that-overloaded-it) has the runs that failed.
