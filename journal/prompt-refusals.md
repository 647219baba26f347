# Prompt refusals in an overload

At five and ten times its capacity, a cluster should answer 90% of that capacity within 2 s, and refuse the rest within 2 s. **On a slow disk it now nearly does. In a flood that takes all the CPU, it does not.**

## The problem

Six nodes shared a disk of 1,500 reads a second, and 100 analysts asked at five times its capacity. Refusals were prompt already. But each node gave a crowd 32 turns of each kind, however slowly they ended, and queued 4 s of work behind those.
So wallets took 4.5 s, and a third of the pages of movements got no reply in 15 s. [The earlier rule](bugs/crowds-were-refused-late.md) narrowed the turns only by one for each that took over 4 s.

## The rule

Users *overload* a node if they go on asking while most of their questions are refused, or if eight of them have been refused within 4 s. Nobody else is affected by any of this.

- They get a number of turns that keeps each to 0.25 s on average, and a quarter of a second of queue.
- A question of theirs that is 1.5 s old, and is not among the oldest that fit in that number, is refused. Its calls and reads end with it. [One from before the overload goes on](bugs/slow-questions-were-shed.md), unless the disks are behind.
- If turns are late even when fewest run, they are slow by themselves, and the target becomes one and a half times what they take. That is not believed while the node's disks are behind.
- While a crowd is refused and the disks are behind, every brief kind is narrowed.

## What was tried

Each row is one run of 45 s on four shared cores, and adds to the one above. The first is a release build, and the others are not. The capacity is worked out from the reads of a question at rest. A flood shares more reads, so over 100% is possible.

| | Answered, of the capacity | Wallets, median | Pages of movements, median | Pages with no reply |
|---|---|---|---|---|
| Before | 186% | 4.5 s | 12.4 s | 31% |
| Each kind narrows by its own times | 166% | 1.9 s | 7.3 s | 0.5% |
| With [the retry budget](retry-budget.md), whose emptiness says that the disks are behind | 110% | 0.4 s | 2.0 s | None |

The second row passed every test on virtual time, since those had one kind on one node. On real nodes, look-ups in SQL were never refused, so they were never narrowed, and they kept the disk full. Each other kind then found itself slow
even with one turn, took that for its own cost, and took more turns. That slowed the others, which did the same. Time alone cannot tell a queue from slow work, so the store now says which it is.

The queue first held a quarter of a second of the turns that had lately ended. Clients that ask again together leave the node idle in between, so on virtual time most of each burst was refused, and the overload did not end.
It now holds what the turns could end in that time.

**The price is in the first column.** A long queue lets questions share reads, and favours cheap ones. The flood now gets fewer answers, and gets them in time.

With all of it, two runs on a debug build gave these. Each phase lasted 30 s, and a flood is judged from its tenth second on. Repeated answers were compared with each other, and not with an oracle.

| Load | Answered within 2 s, of the capacity | Replies after 2 s | 5 s later |
|---|---|---|---|
| 80% | None failed, with 1.13 and 0.90 times the reads of a question at rest | | |
| Five times | 101%; 128% | 0.3% in both, of up to 6.6 s | All answered within 1 s |
| Ten times | 95%; 131% | 0.2% in both, of up to 5.4 s | The same |

No late reply was a refusal, and nine in ten were pages of movements. In a flood's first 10 s, 7 to 11% of the replies were late, by up to 7 s in all.

A third run at 80% lasted 60 s, and **missed**. Its answers took 20 reads where the capacity assumed 15, so the disk was full. Nobody was refused, and 8 of 242 pages got no reply in 15 s.

| Not built | Why |
|---|---|
| A deadline in every call, which each queue checks | Dropping a question already ends its calls and takes its reads out of the disk's queue. A holder cannot know how long a question should take, and with few turns its queue is short |
| A fixed limit of 2 s in an overload | If every question takes 3 s, as from a slow bucket, none would be answered. The refusals would then keep the overload going |
| Counting late look-ups, or late reads of the bucket, as a sign that the disks are behind | Both are also late when nothing queues, and the turns would then stay at the fewest |

## A flood that takes all the CPU

`harness overload` with 1M events, on 4,000 connections, with three nodes on one core of a busy machine. Each row is one run, and the capacity moved by a factor of two between runs.

| | Funds: answered; within 2 s | Wallets | The slowest 1% of refusals |
|---|---|---|---|
| Before, release build | 66%; 18% | 82%; 6% | 2.2 and 2.3 s |
| Narrowed turns, debug build | 33%; 3% | 63%; none | 5.3 and 4.9 s |
| And 32 sockets at a time, debug build | 116%; 58% | 95%; 43% | 1.3 and 2.7 s |
| All of it, release build | 83%; 17% | 87%; 43% | 2.6 and 1.1 s |

Narrowing did nothing here, since the time is spent before and after the turn. The connections' thread took up to 1,024 ready sockets at once. Its queue then overflowed into the one that also gets finished answers, and which it serves last.
It now takes 32, and the rest wait in the kernel in order. That cause was read from the runtime's design, and only the result was measured. On release builds the gain is small, and may be noise.

With a third of a core for each node, one round of 4,000 connections takes 0.6 s or more, and answers still take about three times that. We did not find out why.

## What is left

- A page of movements needs many reads in turn, so on that disk half of those that are answered take over 2 s.
- Just at the capacity nobody is refused, so nothing is narrowed, and the few pages of movements can wait behind all other reads.
- An overload shows only once turns and queue are full, so the replies of its first seconds are late.
- A node without a store does not learn that the disks are behind, and no node learns it of the bucket. There, the target can rise to 5 s.
- Nothing tells a node that its cores are short, so a burst that finds turns free and shares the cores is answered in full, and late.
- A running look-up in SQL is not shed.
