# 0.7.0 against 0.6.0 and the baseline

The versions ran in turn on a virtual machine of 32 cores with one disk, which ran nothing else. Each cell has the three runs in order. No answer was wrong.

## Against 0.6.0

The harness of d7cb6199 drove both versions at 100M events, with seeds 64101 to 64103. The cores waited for their host for 1, 26 and 41 s in the rounds of 0.6.0, and for 10, 29 and 4 s in the others.

| Backfill | `dense`, 0.6.0 | 0.7.0 | `million-contracts`, 0.6.0 | 0.7.0 |
|---|---|---|---|---|
| Thousand events per CPU-second | 998, 1,070, 1,010 | 697, 722, 532 | 1,054, 904, 947 | 639, 598, 664 |
| Bytes an event | 43.8, 43.9, 43.8 | 67.7, 68.0, 67.7 | 50.7, 50.7, 50.6 | 83.6, 83.6, 83.9 |
| Seconds to W | 14.6, 14.8, 10.3 | 31.8, 11.8, 14.3 | 18.5, 22.2, 23.1 | 18.2, 18.9, 17.4 |
| Seconds to all holdings | 15.9, 15.6, 11.0 | 36.9, 17.6, 41.4 | 20.5, 22.8, 24.5 | 32.2, 29.1, 30.0 |
| Peak GiB of all nodes | 4.8, 4.2, 4.8 | 13.7, 12.6, 15.5 | 5.1, 5.2, 4.6 | 14.6, 14.6, 15.7 |

**So the index by account costs a third of the backfill's rate, where a tenth was allowed, and three times the memory.** [The profile](backfill-stragglers.md#what-stands-in-the-way) shows no single cause. A backfill uses only 4 to 8 of the 32 cores on average, so something else sets its time. That is probably the one disk.

`harness wallets` gave each kind of question 2 s in place of 10, for lack of time.

| CPU-ms | 0.6.0 | 0.7.0 |
|---|---|---|
| The median wallet, of 220 legs: holdings | 57, 74, 71 | 4.0, 4.2, 4.3 |
| Its statement | 59, 73, 70 | 5.6, 6.1, 5.7 |
| 100 movements | 81, 105, 95 | 21, 20, 20 |
| Its last transfers in SQL | 42, 53, 44 | 35, 34, 34 |
| The 99th percentile, of 2,900 legs: holdings | 1,315, 1,430, 1,443 | 4.7, 4.6, 4.7 |
| 100 movements | 1,315, 1,447, 1,144 | 18, 17, 19 |
| The busiest, of 1.55M legs: holdings | 7,901, 7,779, 7,585 | 11, 12, 11 |
| 100 movements | 964, 881, 872 | 149, 147, 138 |
| The largest fund's first page | 9.5, 12.7, 10.4 | 6.3, 6.4, 5.7 |
| Its whole holdings | 278, 345, 273 | 365, 338, 305 |
| A transaction | 4.9, 7.4, 5.8 | 4.6, 4.9, 5.0 |

A page of the busiest wallet's movements took 89 to 100 ms, where 98eb75c0 had taken 53 with another seed on another day. Whether that is a regression was not found out.

## Against the baseline

These are 27c70d9 and c7da2ef2 at 40M events on the default profile, with seeds 64201 to 64203. Each ran its own harness and simulator, since the baseline has no items. Its harness had to skip two fields of the manifest.

| | 27c70d9 | 0.7.0 |
|---|---|---|
| Thousand events per CPU-second | 165, 216, 201 | 781, 814, 772 |
| Bytes an event | 59.0, 59.2, 59.4 | 68.8, 68.9, 69.1 |
| Seconds to all holdings | 9.9, 8.0, 8.6 | 5.5, 6.1, 6.8 |
| Peak GiB of all nodes | 15.6, 15.8, 15.9 | 6.1, 5.9, 5.8 |

## Under load

Each ran once, at c7da2ef2. `harness onboarding` missed all three of its targets, and its times were not kept.

`harness mixed` at 3,000 questions a second was overloaded. The median was 154 ms, and 1,957 of 89,545 questions got no answer, 1,756 of them movements. [An earlier commit](serving-under-load.md) had had a p99 of 88 ms.
The cores waited 90 s for their host in that round, against under 2 s in the others. So it may be the host. It may also be [the new hedge of slow look-ups](silent-peers.md), which would add reads to a disk that is already behind.

To tell those apart, the same load then ran for 20 s on the commits before and after that hedge, in turn, with seed 64301. The host was busy again, and the cores waited 44 to 68 s in each run.

| | 8e9c52ce | 39294818 |
|---|---|---|
| Questions with no answer | 0, 2 and 9% | 57, 53 and 5% |
| CPU-ms for each question | 6.3, 7.5, 7.8 | 7.9, 7.9, 8.0 |

**Both were past their capacity, but 0.7.0 collapsed in two runs of three, so it is probably a regression.** The commits differ in more than the hedge. The next step is the same runs with only `may_be_outrun` turned off.
