# Eleven billion again

[The run before](eleven-billion-with-indexes.md) was slower than 0.2.0, and left out the withheld event and the analysts. This entry has the
runs that decided what 0.3.0 ships with. [performance.md](../docs/performance.md) has the machines and the current figures.

## One machine

Commit 0bba822 made 1.25 times as many events per CPU-second as 0.2.0 on an idle host of 32 cores, where 1.5 was the goal.
[sealing-in-short-loops](sealing-in-short-loops.md) has the changes. But it took 1.53 times as long there, and was slower in all five pairs.

I suspected the new default, which seals on half the cores when the source is on the same machine. On another machine of 32 cores, with seed 270303:

| | Seconds | Thousand events per CPU-second | MiB in all |
|---|---|---|---|
| 0.2.0 | 14.4, 15.1, 13.1 | 730, 746, 835 | 5,311 |
| The default | 15.8, 14.8, 15.4 | 1,130, 1,172, 1,190 | 3,624 |
| `--workers 11` | 14.9, 15.2, 15.5 | 1,081, 1,093, 1,069 | 4,948 |

So the default costs no time there and saves memory, and it stays. That machine also gave 1.57 times, which would meet the goal. We publish the idle
host's 1.25, because that comparison was fixed beforehand. Why the idle host takes longer is not measured. The nodes use 6 of its 32 cores, and write 28% more
bytes than 0.2.0, so its disk is the next suspect.

Against [the baseline](baseline.md), on the idle host with 40M events of the default profile and seed 270302, it made 858, 876 and 919 thousand events per
CPU-second against 152, 194 and 186. That is 4.7 times, in a sixth of the memory. The baseline's harness needed `funds_csv` made optional to start.
0.2.0 had measured 4.8 times the baseline on another profile and day, which shows how little such ratios can be chained.

## 32 workers

Three billion events and a million contracts, on workers of 4 cores, with no faults.

| | W covered history, s | All funds right, s |
|---|---|---|
| 0.2.0 | 73.3, 67.8 | 85.6, 78.1 |
| a9f4923 | 96.3 | 99.5 |
| e51d8e8 | 84.5, 79.9 | 88.0, 83.5 |

What one machine gained does not show here. The tunnels between the machines take about 38% of the cores, in proportion to the bytes, and the locator adds
a quarter to those. [Erasure coding](erasure-coding.md) sends fewer: 4+1 was 60% faster but survives too little, and 4+2 was 35% faster and is not built.
That is the next step for this figure. [copy-cost](copy-cost.md) has what else was tried.

## The full chain

Commit 0bba822 and seed 270108, with all the faults and 100 questions a second.

| | 5f9d8e7, with fewer faults and no questions | 0bba822 |
|---|---|---|
| W covered history; all funds right | 112 s; 122 s | 119 s; 125 s |
| Wallets at 100 a second just after, p99 | 1,803 ms | 161 ms |
| A transaction by hash just after, p99 | 250 ms | 91 ms |
| Funds at 300 a second, p99 | 173 and 349 ms | 53 and 49 ms |
| All funds reconciled | 19.6 s for 7.1M lines | 17.4 s for 8.1M, of which 3.3 s after the upload |
| A new fund of 40,000 wallets | 51 s | 15.6 s |

Of 7,565 questions during the backfill, live nodes refused 80, where the goal was one in a thousand. Another 173 went to the node that was killed. The 37
nodes that were sampled peaked at 2.8 GiB. With a store paused, each second's p99 of funds' holdings was 22 to 41 ms.

## Imports that overloaded it

Many imports at once, with a giant among them, had passed on the 32 workers: the worst import took 9.3 s, the giant 19.8 s, and other funds' p99 was 40.5 ms. I expected the
same of the full chain. It failed three times, and none finished in 240 s.

Two [copy sets](copy-sets.md) were made only of the 2-core stores. They sent 230 to 340 MB a second each, saturated, while the other stores idled. The work drained after
about six and a half minutes. No answer was wrong.

| Try | Result |
|---|---|
| As it was | Questions about other funds were refused too, since funds being imported held the turns |
| Scans may take 300 s instead of 20 and wait for a slow holder. Funds being imported have turns of their own | Other funds were answered. The imports still stalled, and about 40% of wallets' questions timed out. Kept |
| Never fetch pages from a holder that is only silent | No effect. Not kept |

My guess was a loop: a slow holder's scan times out, another node fetches its pages instead, and that slows the holder further. The third try should have
broken that loop and did not. But it ran on the second's backlog and with nodes missing, so it refutes little. **The cause is not known.** Next I would find
who asks those stores for whole pages, on a small cluster with one slow copy set, and keep slow stores from forming a set alone.
