# Against the baseline

The baseline is 27c70d9, tag `baseline`: the first version that ran end to end, with plain Parquet segments. It is compared
here with 2e944db, on seed 7311, which nothing was tuned on. Every run is listed, and every run's answers were right.
CPU and memory are sums over the nodes, without Corvid and the harness. Time runs from the nodes' start until every fund's
holdings have been answered. Each version serves its own Corvid, so time compares the two simulators too.

## The comparison that failed

We meant to alternate the two at 100M events on an idle machine, each under its own harness. **The baseline's harness
cannot start the baseline**: it wants a `funds_csv` in `cluster.json` that only `demo` writes. All its runs ended there,
and we had not tried the command beforehand. The way to measure it is a later harness with `--binary`, as below. So there
is no figure for the baseline at 100M events, nor on an idle machine.

## Alternating, on a busy machine

32 virtual AMD EPYC cores, with a load of 29 to 93 that was mostly other work. Times are rough.

`harness backfill --events 40000000 --seed 7311 --binary B`, which is three nodes with their default workers:

| Run | Time, s | CPU-s | Events per CPU-s | Memory, MiB | Bytes per event |
|---|---|---|---|---|---|
| baseline | 9.47 | 156.1 | 256,000 | 15,907 | 59.2 |
| 2e944db | 6.98 | 39.0 | 1,027,000 | 3,103 | 48.6 |
| baseline | 10.92 | 125.6 | 318,000 | 15,656 | 59.2 |
| 2e944db | 5.81 | 38.3 | 1,044,000 | 3,126 | 48.6 |
| baseline | 11.55 | 124.8 | 320,000 | 14,987 | 59.2 |
| 2e944db | 5.94 | 39.3 | 1,019,000 | 2,996 | 48.6 |

By the medians that is 3.2 times the events per CPU-second, in a fifth of the memory. Part of it is a better default: the
baseline gives each of the three nodes 32 workers, and 2e944db gives each 11.

With equal workers, and as small as a first demo, `--events 3000000 --nodes 5 --workers 7 --seed 7311`:

| | Time, s | CPU-s | Memory, MiB | Bytes per event |
|---|---|---|---|---|
| baseline | 1.47, 1.66, 1.94 | 9.7, 10.0, 12.0 | 2,949, 2,860, 2,960 | 52.6 |
| 2e944db | 1.19, 1.24, 1.28 | 5.3, 5.8, 5.3 | 1,109, 1,125, 1,132 | 43.3 |

## 2e944db alone, on an idle machine

Another virtual machine of the same size, freshly started.

| `--seed 7311` and | Time, s | CPU-s | Events per CPU-s | Memory, MiB | Bytes per event |
|---|---|---|---|---|---|
| `--events 100000000` | 11.67 | 157.2 | 636,000 | 4,643 | 49.9 |
| | 14.88 | 161.1 | 621,000 | 4,663 | 49.9 |
| | 15.75 | 159.2 | 628,000 | 4,805 | 49.9 |
| `--events 3000000 --nodes 5` | 1.24 | 8.9 | 336,000 | 1,147 | 43.3 |
| | 1.24 | 8.8 | 341,000 | 1,142 | 43.3 |
| | 1.25 | 9.4 | 318,000 | 1,093 | 43.3 |

**We expected the idle machine to be cheaper, and it took 1.6 times the CPU for each event**, at 3M events as at 100M. We
do not know why, as no profile was taken there. Its host, and the price of first touching a page on it, are suspects. So
figures from the two machines must not be compared with each other.

`harness queries --events 30000000 --seed 7311 --no-search --seconds 4` there, three runs:

| | |
|---|---|
| Holdings of a typical fund, over HTTP | 1.3, 1.6, 1.1 ms |
| Holdings of the largest fund | 11.6, 10.7, 10.4 ms |
| Holdings at 300 a second, after a restart with a cold cache | p50 3.1, 2.9, 3.1 ms; p99 9.1, 23.5, 13.6 ms |
| All funds reconciled, 158,051 lines | 0.14, 0.17, 0.17 s |
| One block's events | 32, 31, 29 ms |
| The ten busiest tokens, with sums | 276, 281, 296 ms |
