# Against 0.1.0, and the baseline again

Freshly started virtual machines that ran nothing else, one for each section, on shared hosts: 32 AMD EPYC cores (family 25, model 1)
and Linux 6.18 on ext4. Nodes, Corvid and the harness all ran there, so no network is in these figures, nor the packed codec. The
newer commit's harness drove both versions through `--binary`, in turn and with no warm-up. The profiles are in
`benchmarks/profiles`, and nothing was tuned on them or on the seeds. Every run is listed, and every answer was right.

## 8363a8a against 0.1.0 (9e92c81)

### Backfill

`harness backfill --profile P --seed S`:

| | Time, s | CPU-s | Thousand events per CPU-s | Memory, MiB | Bytes per event |
|---|---|---|---|---|---|
| `uneven.toml`, 70701: 0.1.0 | 12.35, 11.66, 14.97, 14.21 | 150.8, 150.9, 147.3, 154.1 | 663, 663, 679, 649 | 4,879, 4,720, 4,821, 4,742 | 49.3 |
| 8363a8a | 13.38, 12.57, 12.64, 13.52 | 133.3, 130.2, 130.1, 136.7 | 750, 768, 769, 732 | 4,930, 4,895, 5,393, 5,474 | 49.3 |
| `sparse.toml`, 70702: 0.1.0 | 3.18, 3.31, 3.13 | 34.4, 35.8, 34.2 | 291, 279, 293 | 2,154, 2,151, 2,129 | 106.8 |
| 8363a8a | 3.21, 3.21, 3.33 | 32.7, 32.4, 32.4 | 305, 309, 309 | 2,225, 2,132, 2,283 | 106.5 |

By the medians that is 14% and 6% more events per CPU-second, and the ranges do not overlap. The time is the same, since
[the disk sets it](sealing-cost.md). Memory rose by about 7%. On the sparse chain both versions exceed the limit of 100 bytes an event.

### Queries

`harness queries --profile uneven.toml --seed 70703 --seconds 6 --no-search`, three runs each, in ms. **The host was overloaded
during five of the six**, as the first row shows, so only large differences count. There was no time to repeat them. No question failed.

| | 0.1.0 | 8363a8a |
|---|---|---|
| Seconds that the machine's cores waited for the host | 1, 224, 156 | 52, 140, 53 |
| Holdings at 300 a second, first questions: p50 | 2.9, 5.1, 4.2 | 3.9, 5.0, 3.5 |
| p99 | 14.9, 41.3, 20.3 | 27.1, 37.3, 27.9 |
| Warm: p50 | 2.7, 3.5, 4.2 | 3.2, 4.1, 3.4 |
| p99 | 9.4, 9.3, 16.5 | 8.0, 14.4, 15.0 |
| Cold, after a restart: p50 | 3.5, 4.7, 4.8 | 4.4, 4.3, 3.8 |
| p99 | 121.9, 46.6, 170.5 | 71.6, 28.2, 99.1 |
| The largest fund, 17,396 tokens: p50 | 10.2, 11.4, 13.5 | 14.3, 15.7, 15.4 |
| Worst | 24.0, 31.4, 30.2 | 39.7, 36.8, 35.6 |
| All funds reconciled, 362,560 lines | 220, 250, 290 | 330, 250, 240 |
| Over HTTP: holdings of a typical fund | 1.1, 1.8, 1.6 | 3.0, 1.6, 1.6 |
| Statement of a typical fund | 1.7, 2.3, 2.5 | 5.5, 2.6, 2.3 |
| Holdings of the largest fund | 25.8, 27.9, 45.1 | 36.2, 23.9, 25.4 |
| Statement of the largest fund | 54.7, 90.9, 96.2 | 113.4, 76.4, 65.5 |
| One block's events | 8.0, 11.4, 12.3 | 15.1, 7.4, 6.3 |
| One token's transfers | 135, 154, 304 | 246, 181, 175 |
| Count of all events | 2.2, 3.7, 4.7 | 4.7, 2.5, 2.9 |
| The ten busiest tokens, with sums | 1,101, 1,286, 1,287 | 646, 614, 466 |

The wide scan takes half the time, and a cold start has a shorter tail. **The largest fund under load was slower in every run**, by 2 to
4 ms at the median; we did not find out why. Scans beside the holdings come at random, and none came in two of 8363a8a's warm phases.

### Queries again, at a96dec9

A third machine, with seed 81811 and 6 to 55 s of waiting for the host in each run.

| | 0.1.0 | a96dec9 |
|---|---|---|
| Holdings at 300 a second, p99: first questions | 21.3, 16.9, 32.7 | 43.0, 13.1, 18.8 |
| Warm | 6.1, 9.3, 10.2 | 20.2, 8.4, 11.7 |
| Cold | 10.1, 22.8, 28.9 | 12.3, **161.7**, 34.0 |
| The largest fund, 18,597 tokens: p50 | 14.4, 13.5, 13.8 | 15.3, 15.5, 12.9 |
| All funds reconciled | 300, 250, 250 | 380, 250, 220 |
| Over HTTP: holdings of a typical fund | 1.5, 1.6, 1.5 | 2.2, 1.7, 2.7 |
| Statement of a typical fund | 2.6, 2.5, 2.6 | 3.0, 2.7, 3.5 |
| One block's events | 12.2, 9.8, 9.0 | 6.6, 6.7, 7.6 |
| The ten busiest tokens, with sums | 1,204, 1,263, 1,276 | 559, 484, 449 |

Neither the shorter cold tail nor the slower largest fund repeated, so both were probably noise. A small answer takes about half a
millisecond longer. We put that down to the query log's second copy, and did not measure it apart.

## 08b1a6f against 0.1.0

After the last large changes to SQL, to see whether planning had become slower. Each run is a backfill of `uneven.toml` on seed 91901,
then the queries on seed 91902. The cores waited for the host 26 to 47 s in each of 0.1.0's runs and 14 to 17 s in the others, which favours the new one.

| | 0.1.0 | 08b1a6f |
|---|---|---|
| Thousand events per CPU-second | 571, 625, 655 | 716, 763, 715 |
| Seconds | 17.8, 15.0, 15.5 | 11.2, 15.4, 13.6 |
| Memory, MiB | 4,772, 4,746, 4,595 | 5,119, 4,950, 4,827 |
| Holdings at 300 a second, p99 in ms: first questions | 38.1, 44.4, 12.1 | 9.4, 24.2, 23.9 |
| Warm | 12.0, 8.6, 7.1 | 8.3, 10.2, **26.0** |
| Cold | 51.4, 27.8, 18.3 | 32.6, 9.5, 12.5 |
| The largest fund, 17,591 tokens: p50 | 11.8, 13.3, 11.8 | 12.8, 11.5, 12.2 |
| All funds reconciled | 300, 270, 290 | 260, 260, 240 |
| Over HTTP: holdings of a typical fund | 1.4, 2.2, 2.0 | 1.7, 1.8, 1.5 |
| Count of all events | 3.3, 3.3, 4.1 | 3.3, 2.3, 3.1 |
| One block's events | 9.4, 9.1, 9.9 | 6.1, 6.3, 6.6 |
| One token's transfers | 115, 97, 122 | 115, 107, 106 |
| The ten busiest tokens, with sums | 1,277, 1,322, 1,279 | 454, 439, 459 |

Small SQL queries are no slower. The warm p99 has now been worse than 0.1.0's at the median on two machines, and we have not found out why.

### The ledger alone, at 7d5e36a

`cargo bench -p consensus`, each version with its own copy of the benchmark. The cores waited 50 s for the host in the last run, and under 1 s in the rest.

| | 0.1.0 | 7d5e36a |
|---|---|---|
| Commits a second, first tenth | 2,065, 1,960, 2,089 | 2,500, 2,435, 2,354 |
| Last tenth | 1,937, 1,836, 1,913 | 2,127, 2,104, **1,617** |
| Their p99, ms | 38.5, 16.9, 24.7 | 13.2, 13.2, 31.6 |
| A total restart, s | 1.6, 1.3, 1.2 | 1.2, 1.2, 1.4 |
| A wiped member votes again, s | 2.6, 2.7, 2.7 | 3.1, 2.8, 3.0 |

## 46c53e9 against the baseline (27c70d9)

`harness backfill --profile uneven.toml --seed 60601`:

| | Time, s | CPU-s | Thousand events per CPU-s | Memory, MiB | Bytes per event |
|---|---|---|---|---|---|
| baseline | 30.23, 33.19, 29.59 | 804.9, 649.9, 614.5 | 124, 154, 163 | 32,102, 32,838, 33,142 | 60.1 |
| 46c53e9 | 12.88, 13.85, 13.65 | 145.3, 143.1, 135.1 | 688, 699, 740 | 5,257, 5,395, 4,865 | 49.3 |
| 46c53e9 afterwards, under `MIMALLOC_ALLOW_THP=1` | 12.53, 11.26, 13.92 | 132.3, 146.9, 143.0 | 756, 681, 699 | 5,550, 5,780, 5,334 | 49.3 |

That is 4.5 times the baseline by the medians. **Huge pages gain nothing here**; the 14% in [baseline.md](baseline.md) was one run. At
10M events they took 18.7 and 18.9 CPU-seconds, against 17.6 and 18.6 without. One more run of 46c53e9, under a profiler, took 155.4.
