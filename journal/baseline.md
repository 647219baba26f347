# Against the baseline

The baseline is 27c70d9, tag `baseline`: the first version that ran end to end, with plain Parquet segments. It was compared
twice: with b7b86b3 for the release, and earlier with 2e944db. Nothing was tuned on the seeds. Every run is listed, and no
run gave a wrong answer. CPU and memory are sums over the nodes, without Corvid and the harness. Time runs from the nodes'
start until every fund's holdings have been answered. Each version serves its own Corvid, so time compares the two
simulators too.

## For the release: b7b86b3

One freshly started virtual machine that ran nothing else, on a shared host: 32 AMD EPYC cores (family 25, model 1), 125 GiB,
ext4, Linux 6.18 with transparent huge pages at `madvise`. Built by Rust 1.95.0 with `cargo build --release`. Nodes, Corvid
and the harness all ran on it, so no network is in these figures.

### Backfill, alternating with the baseline

`harness backfill --events 100000000 --seed 90210 --binary B`, with b7b86b3's harness for both and no warm-up:

| Run | Time, s | CPU-s | Events per CPU-s | Memory, MiB | Bytes per event |
|---|---|---|---|---|---|
| baseline | 32.47 | 683.6 | 146,291 | 31,083 | 59.4 |
| b7b86b3 | 12.45 | 151.9 | 658,458 | 4,736 | 49.8 |
| baseline | 29.73 | 555.9 | 179,898 | 31,434 | 59.4 |
| b7b86b3 | 11.97 | 154.4 | 647,668 | 4,755 | 49.8 |
| baseline | 33.70 | 607.9 | 164,501 | 31,516 | 59.4 |
| b7b86b3 | 15.12 | 151.9 | 658,198 | 4,784 | 49.8 |

By the medians that is 4.0 times the events per CPU-second, in 15% of the memory. Each version has its default workers, 32
a node against 11, so part of the gain is that default.

b7b86b3 alone, one run each:

| `harness backfill --seed 90210` and | Time, s | CPU-s | Events per CPU-s | Memory, MiB | Bytes per event |
|---|---|---|---|---|---|
| `--events 100000000`, under `MIMALLOC_ALLOW_THP=1` | 9.90 | 133.7 | 747,775 | 5,363 | 49.8 |
| `--events 30000000 --nodes 5 --workers 1 --worker-nodes 400 --pause` | 9.73 | 159.2 | 188,430 | 38,572 | 50.8 |

Huge pages gave 14% more events per CPU-second than the median above, for 13% more memory. Among the 405 processes, 40
workers were paused and 40 commits were fenced.

### Queries

`harness queries --events 100000000 --seconds 6 --seed S`, and once `--events 10000000 --seconds 6 --no-search --seed 90214`.
There are three nodes and 1,200 funds. Phases last 6 s instead of the default 20, so a rate was held only that long, and
the largest fund's p99 is the worst of 51 to 69 questions. No question failed in the phases below. We kept too little of the
output: the cells marked "lost" were measured, but cut off.

Holdings, as p50 / p99 / worst in ms:

| | 100M, seed 90211 | 100M, seed 90212 | 100M, seed 90213 | 10M |
|---|---|---|---|---|
| First questions, 300 a second | lost | 3.0 / 19.3 / 60.5 | 3.1 / 51.0 / 91.2 | 2.3 / 6.0 / 23.3 |
| Warm, 300 a second | 2.5 / 6.2 / 48.9 | 2.8 / 6.9 / 23.3 | 3.1 / 13.9 / 28.4 | 2.1 / 4.1 / 5.6 |
| Cold, after a restart, 300 a second | 3.0 / 7.9 / 37.1 | 3.0 / 8.5 / 29.9 | lost | 2.2 / 5.5 / 36.1 |
| The largest fund, 10 a second | 7.8 / 39.5 / 39.5 | 10.2 / 55.7 / 55.7 | 10.4 / 55.0 / 55.0 | 3.8 / 10.3 / 10.3 |
| 450 a second | 4.4 / 37.6 / 53.6 | 2.8 / 6.3 / 11.7 | 2.9 / 11.4 / 44.0 | |
| 675 | 2.7 / 8.7 / 26.5 | 2.7 / 8.9 / 61.6 | 2.8 / 12.0 / 50.9 | |
| 1,012 | 2.5 / 6.3 / 18.0 | 2.7 / 7.0 / 35.1 | 2.8 / 9.7 / 18.7 | |
| 1,519 | 2.6 / 6.6 / 31.8 | 2.7 / 5.7 / 36.2 | 2.8 / 7.3 / 39.1 | |
| 2,278 | 3.2 / 9.7 / 49.0 | 2.8 / 6.2 / 40.1 | 3.0 / 7.8 / 42.9 | |
| 3,417 | 6.0 / 47.7 / 156.7 | 4.4 / 12.6 / 51.9 | 4.1 / 13.1 / 21.9 | |
| 5,126 | 4.3 / 12.5 / 27.4 | 3.9 / 11.9 / 44.4 | 3.5 / 11.1 / 59.2 | |
| 7,689 | 3.9 / 9.3 / 44.7 | 4.6 / 11.9 / 47.5 | 4.2 / 10.6 / 72.1 | |
| 11,533 | 4.0 / 9.8 / 30.3 | 4.1 / 9.5 / 48.7 | 4.3 / 15.1 / 57.4 | |
| 17,300 | 4.0 / 10.1 / 43.9 | 4.1 / 48.6 / 107.1 | 4.1 / 39.2 / 120.5 | |
| 25,949 | 18.3 / 127.9 / 252.4 | 13.9 / 166.4 / 306.8 | 7.6 / 22.0 / 48.9 | |
| 38,924 | | | 1,185 / 2,421 / 2,659 | |

| | 100M, seed 90211 | 100M, seed 90212 | 100M, seed 90213 | 10M |
|---|---|---|---|---|
| Highest rate with p99 within 100 ms | 17,300 | 17,300 | 25,949 | not sought |
| Tokens of the largest fund | 19,241 | 18,743 | 19,110 | 1,981 |
| All funds reconciled, s | 0.35 | 0.32 | 0.32 | 0.07 |
| Lines reconciled | 494,512 | 494,399 | 494,986 | 53,537 |
| Planted breaks, all found | 496 | 496 | 497 | 54 |
| Slowest scan beside the holdings, ms | 556 | 1,493 | 579 | 92 |

Common tasks, as HTTP / `psql` / command line in ms, the last two with process start-up:

| | 100M, seed 90211 | 100M, seed 90212 | 100M, seed 90213 | 10M |
|---|---|---|---|---|
| Holdings of a typical fund | 1.3 / 37.2 / 12.6 | 2.5 / 45.8 / 14.4 | 1.4 / 49.8 / 21.1 | 1.8 / 36.7 / 13.4 |
| Statement of a typical fund | 1.7 / - / 14.8 | 5.4 / - / 14.6 | 1.9 / - / 18.3 | 1.7 / - / 12.6 |
| Holdings of the largest fund | 26.6 / 74.5 / 53.7 | 20.1 / 82.2 / 57.8 | 21.8 / 70.5 / 58.4 | 4.1 / 42.3 / 17.1 |
| Statement of the largest fund | 66.2 / - / 104.2 | 71.0 / - / 110.9 | 84.4 / - / 111.8 | 9.9 / - / 23.3 |
| One block's events | 25.6 / 55.6 / 27.8 | 25.1 / 67.3 / 28.4 | 25.6 / 66.0 / 34.1 | 11.7 / 51.2 / 21.0 |
| One token's transfers | 124 / 169 / 133 | 110 / 171 / 116 | 116 / 150 / 139 | 43.5 / 80.9 / 57.3 |
| Count of all events | 2.8 / 50.9 / 13.5 | 2.9 / 39.5 / 15.1 | 2.7 / 42.7 / 18.7 | 2.2 / 34.6 / 12.7 |
| The ten busiest tokens, with sums | 943 / 982 / 1,014 | 1,037 / 1,148 / 1,105 | 937 / 1,002 / 909 | 120 / 163 / 121 |

## Earlier: 2e944db

These runs are on seed 7311.

### The comparison that failed

We meant to alternate the two at 100M events on an idle machine, each under its own harness. **The baseline's harness
cannot start the baseline**: it wants a `funds_csv` in `cluster.json` that only `demo` writes. All its runs ended there,
and we had not tried the command beforehand. The way to measure it is a later harness with `--binary`, as below. So this
round has no figure for the baseline at 100M events, nor on an idle machine.

### Alternating, on a busy machine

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

### 2e944db alone, on an idle machine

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
do not know why, as no profile was taken there. Its host, and the price of first touching a page on it, are suspects
([a later profile](sealing-cost.md) cleared the pages). So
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
