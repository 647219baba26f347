# A restore at 11B events

In [the third large run](where-the-time-goes.md), `restore` took 52 s and the first answer came 31 s after the nodes' start. The target is 60 s in all. For minutes afterwards 18% of the questions took over 10 s.
The changes below come from reading the code. [The fourth large run](where-the-time-goes.md#the-fourth-run) then showed the first answer sooner, and no gain from the refill's change, which it had with the bound of 200 ms.

## The command

It reads the record, lists the packs, and only then makes its roll call of 25 s. We had the roll call begin first (28651567), and left operators at least 10 s to read the archive's age.

That was taken back. At 11B events it only brought 52 s down to 46. And an existing test, `a_copy_is_not_restored_if_the_archive_goes_on_after_its_roll_call`, rests on the old order, in which the other copies are called before this one. The restore still refused there, but for another reason, so the test no longer showed what it is for.

## The start

A founder's folder has a genesis, in case the archive is lost before the first start. A member that heard of a leader before it had the state read that file, with all its funds. It now waits until it has registered.

Each empty member could take its [head start](restart-under-load.md#the-head-start) from the record. That was not built, since all would read one object at once, and slow the founder's own read.

## The refill

Stores fetch the only copy of an index at full speed, and after a restore that is every index. Their window widened while replies came within a second. So together they kept a queue of up to a second at the bucket, and a question makes several small reads in a row.

| Option | Verdict |
|---|---|
| The pace that other refills have, 2 MiB a second for each core | The indexes would take many minutes, whatever the bucket can do |
| One request at a time while questions read the bucket | It slows a small cluster whose bucket has no queue |
| Halving the window while questions' small reads are late, and widening it slowly | Chosen |

Late means 80 ms over the least time that the node has seen, on average, so a distant bucket does not count as a busy one. The window can fall to a quarter of a request, since a hundred nodes with one each can still fill a bucket.

In a model on virtual time, ten nodes refill from a bucket that serves 100 large requests a second, and each makes a small read a tenth of a second after its last.

| | A small read's median | Large requests in a minute |
|---|---|---|
| No questions | | 6,000 |
| The refill does not give way | 685 ms | 5,964 |
| It does, and the least time is taken to be at most 200 ms | 226 ms | 5,911 |
| The same with 100 ms, as built | 186 ms | 5,897 |

After a restore the refill begins before the first question, so a node may never see a read that has not waited. That is why the least time has a bound, and a lower one would slow the refill from a distant bucket.

That did nothing at 11B events, and was removed with its model. The model had no scans, and its bucket no sizes.

## One window

We then measured first. Six nodes with 30M events in small segments were restored from MinIO. A proxy stood for four machines, each of which has a quarter of the packs and sends in the order asked. Compaction of those segments ran beside every load.

| One question, with nothing on the stores | Requests | MB | In a row |
|---|---|---|---|
| A wallet | 9 to 31 | 0.6 to 1.1 | 2 to 5 |
| A fund's first page | 23 to 103 | 1.4 to 6.1 | 2 to 7 |
| A transaction | 23 to 28 | 1.2 to 1.6 | 6 to 9 |
| 100 movements | 207 to 410 | 8 to 20 | 6 to 11 |
| A sum over part of history | 2,262 and 12,225 | 141 and 897 | |

We had suspected whole files or packs. No look-up made a request of 512 KiB, so 100 questions a second need about a tenth of what the large run's bucket carried. They waited for three other things:

1. **Scans.** All but 51 of their requests were small, and so stood in the look-ups' own queue, first come, first served. `harness mixed` begins a scan every two seconds whatever its `--rate`, and at 11B events none can end in time. We take this to be the large run's main cause, but its logs are gone.
2. **The refill's queue at the bucket.** Even the narrowest window had requests of 4 MiB. A small read took up to 4 s, and a window whose replies take over 0.5 s has only eight places.
3. **The refill's own rounds.** One fetched up to 512 MiB, and nothing was listed before its end. After 30 s the stores had 1 MB that a question could read. Giving way made the rounds longer still.

Now all reads share [one window](../docs/internals/archived-files.md#reads) of bytes, which follows the delay of every reply, and has four lanes. It replaces four windows, the watch on questions' reads and the refill's slower pace. A round ends after 3 s.

| One run each, of debug builds on a crowded machine | Before | Now |
|---|---|---|
| 40 MB/s, stores that keep nothing, 2 questions and 0.5 scans a second: unanswered in 10 s, from 30 to 60 s | 10 of 52 | 0 of 63 |
| There, the median of a wallet | 3.8 s | 0.55 s |
| There, pages of movements that were answered in the whole minute | 3 of 13 | 17 of 17 |
| 20 MB/s and a refill, 1 question a second: listed on the stores after a minute | 90 MB | 558 MB |
| There, the slowest 1% of small reads in each 15 s | 1.2 to 4.3 s | 0.5 to 1.0 s |
| The same with 4 questions a second, which is about half of the bucket: unanswered from 30 to 60 s | 5 of 112 | **10 of 109** |
| An independent test's 60 questions a second on 16 MB/s: answered within 2 s, once the link had carried the archive twice | 9 and 18% | 100% |

The three rows about 20 MB/s are from before look-ups could fill the window four times. Until then a page of movements timed out there even at one question a second. Only the last row has the last change below.

**The row in bold is the price.** Questions that need over a third of a full bucket now lose to the refill, which alone can end that. The old windows gave questions more, and the independent test shows where that leads.

| What we tried or weighed | Verdict |
|---|---|
| Every long read in the scans' lane | Each node reads the table of emitters in files of 2 MiB before its first answer. Wallets got `not_ready` for 45 s |
| Four large files at once, however narrow the window | Nothing was listed for 30 s. A further file now begins only when the lane has no queue |
| Letting any look-ups fill the window four times, and calling the refill stuck after 1 s | The independent test gave 87 and 91%, and 93% before the first of these. By reading, their many connections slowed the refill's two until it seemed stuck. Now they must be within their share, and it has 2 s |
| Strict priority for look-ups | Not built. More of them than the link carries would starve the refill for good |
| Keeping the chunks that questions fetch as partial copies | Not built. They are 64 KiB of files of tens of MB, and every reader of a copy would have to know about holes. The refill takes the files that are read most first |
| Forgetting the quickest reply after a minute | Not built. Each node would then take the others' queue for distance, and add its own |

A bucket whose every reply becomes 120 ms slower is taken for a busy one, and the window then widens only slowly. None of this has run at 11B events, or against a real cloud's bucket.
