# Fewer requests to the bucket

Storing a billion events in a bucket costs $1.06 a month. Asking the bucket cost $47 to $77 more while nothing happened, and a busy query log wrote 14,000 objects an hour.
The goal was $5 in all, and at most 5,000 writes an hour. Prices here are S3's: $0.40 for a million reads, and $5 for a million writes or listings.

## Looks at the record

Each voter looked for a later generation four times a second, and read the marker after each look that found nothing. A look bounds one thing besides a takeover:
a machine that is resumed from an image of its memory answers from the past for at most 0.25 s.

| Option | Reads a second, idle and busy | Why not, or why |
|---|---|---|
| As it was, with five voters | 40, 40 | |
| Vouch for 10 s in place of 1 s | 1, 1 | Every start of the whole cluster waits that out |
| One shared look every 0.8 s, and every 0.25 s while there are reads | 1.25, 4 | Planned first, since no question waits. But a question that comes 0.7 s after a resume is answered from the past |
| **One shared look every 0.25 s, and none after 3 s without a read** | Under 0.2, 4 | The bound stays. The first read after a rest waits for one look |

A look that found nothing proves the same to everyone, so sharing it needs only its age. A look that failed proves nothing, so each voter then makes its own, as before.
The shared look skips the marker: a voter vouches after a failed look too, so it never needed to know why nothing was found.

A lone question every 5 s took a median of 75 ms for a fund both before and after, and 80 and 89 ms for a wallet, over 12 to 21 questions each. It already waited for its log's first mark.

## Checks

The marker, the record's entries, the newest pack and the listing were each checked at a pace that suits a folder. With a bucket each rest is now a quarter of the time for which the
check has found nothing, up to a limit. So a cluster checks quickly after a start or after damage, and slowly once all has been well for minutes.
The price is that damage to an idle record is found later: its last entry within 30 s and any other within about half an hour, against 1 s and a minute.

The scrubber read each store's share at 4 MB/s without end, so twelve stores read a billion events every 17 minutes. Its rests now grow to a week.

Only the leader listens for `restore`'s roll call, unless it has trouble with the archive. That one read a second is now the largest item. A longer interval would lengthen every restore.

## The query log's marks

[An earlier design](query-log-marks-on-witnesses.md) saved marks every 5 s, and was refused for the longer window of an unnamed loss. The window need not grow. Each of N nodes saved a mark every
N/4 s, so one object with all of them can be written at the same interval.

Sending marks to a gatherer as they come would double the window, since a mark waits for the writer's interval and then for the gatherer's. So the gatherer tells an early writer when to come back.
First marks are still written by their own node. Answers wait for those, and a gatherer that is paused would have added 0.25 s to every node's answers.

A batch has a new name each time. One object that is overwritten would be deleted by a round just after a gatherer that the round cannot reach had put a new mark in it.

## Figures

Requests an hour, counted by `harness cold` in front of MinIO. The machine had a load of 100 to 200 from other work.

| Cluster | | Reads | Writes and listings |
|---|---|---|---|
| Three nodes, no questions, four blocks a second | Before | 135,000 | 2,300 |
| Six nodes, no questions, a block every 2 s | After, first 4 minutes | 10,400 | 560 |
| | After, minutes 9 to 13 | 5,900 | 390 |
| Three nodes, 5 questions a second | Before | 145,000 | 14,400 |
| | After | 37,800 | 7,000 |
| Six nodes, 20 questions a second | After | 31,600 | 5,500, of which 4,300 writes |

So an idle cluster's requests cost $3.15 a month, and a busy one's $29. The query log alone wrote 12,000 objects an hour on three nodes, and now writes 5,400. On six it wrote 14,300, and now 4,000.

**Two cases are still over 5,000 writes.** Three nodes have a batch every 0.75 s. And while the machine stalled, six nodes wrote 18,800: holders and batches were slow, so writers
opened new streams and saved their own marks, as they must to keep the window.

One failed batch used to cost each writer ten seconds of its own marks, which is ten writes on four nodes. It now costs one, and only a second failure in a row starts those ten seconds. That helps with a bucket's
occasional slow reply. The stalled cluster was not measured again.

A batch every second would bring three nodes to 4,400 writes, by arithmetic. We left it at 0.75 s: the saving is under $4 a month, and the window of an unnamed loss would grow by a third.
