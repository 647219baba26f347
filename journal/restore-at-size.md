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
