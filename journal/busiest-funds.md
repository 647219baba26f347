# The busiest funds' sums, and a bound on replies

## The problem

In [the second run at 11B events](where-the-time-goes.md#the-second-run-it-answers-and-still-does-not-finish), 146 jobs never ended, and three stores ran out of memory. The sizes here are worked out from the simulator's profile, and not measured.

| | 11B events | 30B |
|---|---|---|
| Legs of each of the eight hot accounts, of which funds own about five | 150 million, or 2 GB | 400 million |
| Runs of balances | About 11 | About 30 |
| What a job of 3 cores holds | 96 MB | 96 MB |
| What a job fetched of a hot wallet, only to learn that it was too large | Up to 600 MB | Up to 1.7 GB |

A job read little beyond its own blocks. But each got its 96 MB in one or two replies, which a holder had in memory two or three times over: as read, as a slice, and as a message that waited for the link.
Fifty such jobs on one store make 10 GB or more. A job's limit on legs also held for each run, and not for all together.

The first wave took 100 s on machines that were a third busy. The backlog shows why: it rose from 9 to 72, 134, 230 and 294 in 32 s, and hardly a file came in the first 48 s.
Jobs divided themselves by their members' rows, after a sample, though wallets differ by a factor of a million. So most parts were too large again, and threw away what they had read.

## Options

| Option | Judgement |
|---|---|
| Keep a hot wallet apart, as a shared one is | Not built. The job must still read all its legs, to find its transfers with the fund's other wallets. Every question would then go to its few holders, where stored sums are spread over all. The work itself is only some 300 CPU-s |
| Let a seek wait for memory | It would wait while its call holds some, which can deadlock |
| **Withhold what has no room, and give its size** | Chosen. A second round reserves its bytes before it begins. An ordinary wallet still takes one round. The same sizes let a job divide itself once, by bytes |

A first version let a node's own reads take from the same room. A caller can leave such a read standing while it waits for another, so they now take none.

## What else could not have worked

| Step | By arithmetic | Now |
|---|---|---|
| A hot wallet's whole holdings | 900 MB of legs, summed and rendered as one part | It is read again in 64 ranges of tokens |
| A hot fund's whole holdings | A part of over 64 MB asked for 16 times that of a budget of 1 GiB, and was refused for good | The estimate is capped |
| A hot fund's first page | It has 64 pieces, and the finest range of their top sums is 20 MB | Holders send about 0.3 MB of that. They still read the whole range |
| A fund of a million wallets | Four reads at a time kept a third of the stores at work, and files were made on one core | Twelve reads, and a file on each core |

## Measured

One run each, on a busy machine, with three nodes. Every answer was checked. The profile has 24M events, `hot_accounts = 2`, `hot_share = 0.7` and `fund_share = 0.45`, and the machine gave it 3 cores.

| | 8e9c52ce | 65a9f606, with the narrow pages |
|---|---|---|
| Seconds from W to all holdings | 14.5 | 6.6 |
| Peak memory of all nodes, MiB | 4,378 | 3,409 |

That build also has 39be75c6, which changes how runs are written, and its job fitted without being divided. With 36M events on 2 cores the job was divided once, into three that fitted.
**The stall itself was not repeated,** since three nodes cannot run fifty such jobs at once.

## What stands in the way

`harness onboarding --events 20000000 --seed 9103 --rate 50 --imports 60` on 4 cores got worse meanwhile:

| | 8e9c52ce, four runs | With 39be75c6 and 65a9f606, five runs |
|---|---|---|
| The giant of 37,000 wallets | 10.8 to 12.0 s | 11.7 to 21.1 s |
| The worst other import | 2.8 to 3.0 s | 6.0 to 10.9 s |
| Runs of balances after the backfill, counted once | 3 | 11 |

The tapered last runs are the likely cause, since every wallet is sought in each, and background threads hashed 1.8 times as much. The two changes were not measured apart. Since 929e4ebd runs taper only with eight workers or more, and this was not measured again.

- The giant's direct sum takes about 17 CPU-s, while its jobs go through the same legs. Its reads have the jobs' priority, so it computes nothing for its first 7 s or so.
- An import of over 1,024 seeks is a large read too, and waits with those.
- Sums still wait for the last merge and the last run. Before that, a job would seek each wallet in hundreds of runs.
- Whole holdings' rows per CPU-second were not worked on.
