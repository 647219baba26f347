# Questions and backfill against 0.7.0

This compares 0.7.0 (c0a7ceb7) with main at 5a10f06f, which has the faster backfill. It lacks only the later change by which no job looks back through a very busy wallet.
The commits ran in turn on an idle machine of 32 EPYC cores, 0.7.0 first, three times each and with no warm-up. Main's harness drove both, and found no wrong answer. Each cell has the three runs in order.

## What became worse
- **The busiest wallet's holdings and statement:** 1.27 and 1.24 times the CPU, and about twice the bytes read. The ranges do not overlap, though for CPU only just. The likely cause is that three nodes now leave nine runs in place of three. No question was to become dearer, so this is a miss.
- The median wallet's holdings and statement read about 0.05 MB more. Their CPU ranges overlap, as do those of all other questions.
- **A backfill reaches W later:** 21 to 25 s against 13 to 15. It ends no later.
- **`mixed`:** every run of main has a higher p99 (101 to 372 ms) than 0.7.0's one good run (78 ms). 0.7.0's other two were overloaded.

## 1. `wallets`: 60M dense events, three nodes, seed 81101, from disk
No question failed. Each kind had 2 s, so with under 100 asked the p99 is the worst.

| Question | CPU-ms without idle work, 0.7.0 | main | Ratio of medians | MB read, 0.7.0 | main |
|---|---|---|---|---|---|
| Median wallet (225 legs), holdings | 5.10, 4.04, 4.90 | 4.64, 5.04, 5.24 | 1.03 | 0.13, 0.13, 0.14 | 0.19, 0.19, 0.17 |
| Median wallet (225 legs), statement | 5.97, 4.54, 5.71 | 5.56, 6.11, 6.84 | 1.07 | 0.34, 0.34, 0.34 | 0.39, 0.39, 0.38 |
| Median wallet (225 legs), 100 movements | 18.02, 18.66, 19.60 | 16.98, 19.06, 21.63 | 1.02 | 3.09, 3.07, 3.12 | 3.16, 3.21, 3.27 |
| Median wallet (225 legs), last transfers in SQL | 35.42, 34.28, 33.36 | 31.86, 33.59, 36.72 | 0.98 | 5.43, 5.41, 5.44 | 5.49, 5.46, 5.46 |
| 99th percentile (2,885), holdings | 4.71, 4.29, 4.02 | 4.26, 4.74, 5.14 | 1.10 | 0.11, 0.11, 0.11 | 0.13, 0.13, 0.13 |
| 99th percentile (2,885), statement | 5.77, 6.92, 5.62 | 5.83, 6.49, 6.89 | 1.12 | 0.26, 0.26, 0.27 | 0.26, 0.26, 0.26 |
| 99th percentile (2,885), 100 movements | 18.40, 20.00, 18.49 | 18.14, 17.29, 21.15 | 0.98 | 3.02, 3.02, 3.03 | 3.04, 3.03, 3.04 |
| 99th percentile (2,885), last transfers in SQL | 70.81, 80.58, 76.49 | 72.64, 72.65, 81.84 | 0.95 | 6.06, 5.97, 6.05 | 6.12, 6.03, 6.05 |
| Busiest (899,351), holdings | 7.73, 9.33, 7.50 | 9.84, 9.40, 11.08 | 1.27 | 0.46, 0.46, 0.44 | 0.98, 0.89, 0.80 |
| Busiest (899,351), statement | 11.50, 13.78, 12.19 | 15.10, 13.97, 16.69 | 1.24 | 0.65, 0.68, 0.65 | 1.35, 1.22, 1.09 |
| Busiest (899,351), 100 movements | 72.11, 78.70, 76.32 | 70.00, 68.59, 78.47 | 0.92 | 14.47, 14.47, 14.17 | 13.83, 13.83, 14.25 |
| Busiest (899,351), last transfers in SQL | 10.36, 10.94, 10.38 | 10.19, 8.73, 11.41 | 0.98 | 0.65, 0.59, 0.58 | 0.67, 0.59, 0.63 |
| **Largest fund, first page** | 7.37, 7.65, 7.10 | 7.29, 6.63, 8.70 | 0.99 | 0.04, 0.05, 0.04 | 0.04, 0.04, 0.04 |
| Largest fund, all 123,668 rows | 213.20, 208.96, 232.15 | 213.44, 213.43, 236.53 | 1.00 | 2.37, 3.59, 2.63 | 2.52, 2.69, 2.71 |
| A transaction | 4.23, 5.23, 4.61 | 5.08, 4.39, 5.57 | 1.10 | 0.12, 0.13, 0.16 | 0.13, 0.13, 0.13 |

| Question | p50 ms, 0.7.0 | main | p99 ms, 0.7.0 | main | Asked in a run |
|---|---|---|---|---|---|
| Median wallet (225 legs), holdings | 4.0, 3.2, 3.8 | 3.5, 3.7, 4.3 | 7.1, 6.4, 7.8 | 7.0, 7.6, 7.6 | 200 to 200 |
| Median wallet (225 legs), statement | 5.1, 4.3, 5.2 | 4.9, 5.2, 5.9 | 8.6, 6.2, 7.6 | 6.9, 7.8, 8.1 | 200 to 200 |
| Median wallet (225 legs), 100 movements | 10.7, 11.0, 11.5 | 10.2, 11.3, 12.8 | 17.8, 16.2, 23.1 | 15.1, 19.2, 17.3 | 121 to 145 |
| Median wallet (225 legs), last transfers in SQL | 15.3, 15.4, 14.9 | 14.2, 15.1, 16.3 | 23.4, 20.8, 25.4 | 19.9, 20.7, 27.5 | 95 to 109 |
| 99th percentile (2,885), holdings | 4.0, 3.8, 3.6 | 3.7, 4.0, 4.4 | 5.4, 5.3, 4.8 | 5.1, 5.3, 6.4 | 200 to 200 |
| 99th percentile (2,885), statement | 4.9, 5.8, 4.8 | 5.1, 5.6, 5.9 | 6.9, 8.5, 6.9 | 8.0, 7.8, 9.1 | 200 to 200 |
| 99th percentile (2,885), 100 movements | 12.0, 13.5, 12.4 | 12.1, 11.7, 13.8 | 16.8, 19.2, 19.5 | 19.0, 15.7, 19.4 | 110 to 131 |
| 99th percentile (2,885), last transfers in SQL | 21.9, 24.6, 23.2 | 21.9, 22.4, 26.3 | 32.4, 71.7, 100.7 | 55.1, 64.7, 64.1 | 65 to 77 |
| Busiest (899,351), holdings | 6.7, 8.1, 6.6 | 8.4, 8.1, 9.8 | 9.1, 10.8, 10.5 | 11.8, 11.5, 12.5 | 147 to 197 |
| Busiest (899,351), statement | 8.5, 10.1, 9.0 | 11.0, 10.0, 11.6 | 11.6, 16.0, 14.8 | 14.1, 14.1, 16.5 | 112 to 148 |
| Busiest (899,351), 100 movements | 41.6, 46.0, 44.4 | 39.5, 39.1, 43.5 | 54.1, 60.3, 57.8 | 53.4, 50.6, 52.9 | 39 to 46 |
| Busiest (899,351), last transfers in SQL | 8.6, 9.1, 9.0 | 8.5, 7.5, 9.8 | 11.8, 13.0, 13.0 | 11.9, 11.5, 14.2 | 149 to 193 |
| **Largest fund, first page** | 6.5, 6.6, 6.5 | 6.6, 5.9, 7.7 | 10.2, 10.4, 10.1 | 10.4, 8.7, 11.4 | 178 to 200 |
| Largest fund, all 123,668 rows | 34.2, 36.7, 38.2 | 35.5, 34.9, 36.7 | 48.1, 53.8, 60.6 | 56.4, 51.2, 47.7 | 19 to 23 |
| A transaction | 3.5, 4.1, 3.6 | 4.1, 3.6, 4.5 | 6.4, 6.4, 7.0 | 6.5, 6.2, 6.9 | 200 to 200 |

| | 0.7.0 | main |
|---|---|---|
| Different wallets at 300/s for 2 s, p50 ms | 4.8, 5.0, 5.5 | 5.3, 5.2, 5.7 |
| Their p99 | 10.6, 10.7, 10.8 | 11.0, 20.1, 11.6 |
| The median fund's 557 movements, ms (one request) | 31.9, 34.5, 30.8 | 37.7, 28.8, 35.3 |
| Seconds that the cores waited for their host, with part 3 | 0.65, 4.8, 4.1 | 13.5, 1.05, 4.4 |

## 2. `mixed`: 3,000/s for 20 s, nine nodes in three zones, 100M dense events, seed 81103
The load begins as soon as the index's backlog is 0. An unanswered question counts as endless.

| All but scans | 0.7.0 | main |
|---|---|---|
| Asked | 59,535; 59,386; 60,205 | 60,203; 59,733; 60,045 |
| Unanswered | 0; 4,985 (8.4%); 1,159 (1.9%) | 0, 0, 0 |
| p50 ms | 11.6, 399.5, 223.5 | 12.2, 12.7, 11.9 |
| p99 ms | 77.9, endless, endless | 184.5, 100.7, 371.9 |
| Worst ms | 362, endless, endless | 1,300; 948; 1,322 |
| Other wallets, p50 | 10.7, 213.2, 92.0 | 11.4, 11.6, 11.1 |
| Other wallets, p99 | 62.6; endless; 3,261 | 113.7, 75.7, 286.9 |
| Transactions, p50 | 12.4, 383.5, 338.2 | 13.1, 13.5, 12.7 |
| Transactions, p99 | 97.0; 4,266; 3,367 | 363.2, 125.5, 496.9 |
| CPU-ms a question, with scans and the tip | 5.19, 7.73, 7.51 | 5.36, 5.78, 5.32 |
| Disk reads a question | 12.6, 14.6, 15.2 | 12.7, 12.6, 12.4 |
| The slowest 1%: mean ms (of which `peer`) | 115 (42); 9,100 (1,961); 8,543 (3,626) | 405 (298), 202 (128), 540 (372) |
| Seconds that the cores waited for their host, with part 4 | 1.5, 14.2, 2.9 | 4.9, 2.9, 1.75 |

0.7.0's commonest failures: in run 2, 3,392 about funds and 1,006 about wallets got 503 "this node is busy". In run 3, 663 about funds got that, and 428 timed out after 10 s.

| Run | p99 ms in each second, 0 to 19 |
|---|---|
| 0.7.0, 1 | 193 30 27 23 42 30 27 28 28 27 53 29 42 35 23 27 30 136 76 30 |
| 0.7.0, 2 | endless in 0 to 11, then 4874 4258 3749 3153 1950 964 417 142 |
| 0.7.0, 3 | endless in 0 to 10, then 4135 3367 2324 1655 834 29 47 33 119 |
| main, 1 | 682 751 140 31 33 58 42 94 37 40 30 27 27 26 22 27 25 26 25 121 |
| main, 2 | 212 37 30 28 25 31 27 33 27 28 30 29 60 31 26 28 36 265 436 195 |
| main, 3 | 812 730 275 29 35 33 36 44 23 28 25 32 27 30 26 27 25 29 25 172 |

Main is slow in the first one to three seconds, and again in seconds 17 to 19, as 0.7.0's good run is. The cause was not looked for.

## 3. Funds' holdings at 300/s over the 15 s after W: 30M dense events, three nodes, seed 81102
`queries --timeline` alone waits for the index, so a second harness asks by `--url` from W on.

| | 0.7.0 | main |
|---|---|---|
| **p99 ms** (target 250) | 1,550; 1,740; 1,868 | **70.2, 184.0, 251.7** |
| p50 ms | 3.7, 4.3, 4.5 | 4.1, 3.7, 3.9 |
| Worst ms | 1,819; 1,956; 2,109 | 1,038; 901; 1,099 |
| Asked (none failed) | 4,478; 4,451; 4,372 | 4,517; 4,547; 4,431 |
| Second 0, p50 | 1,239; 1,440; 1,545 | 9.8, 9.9, 10.4 |
| Second 0, p99 | 1,808; 1,923; 2,063 | 971, 878, 981 |
| Second 1, p99 | 801; 1,024; 1,091 | 23.2, 16.6, 31.8 |
| Highest p99 of a later second | 14.8, 13.9, 64.1 | 15.7, 40.5, 42.9 |

Two of main's three runs meet the target, and one misses it by 2 ms.

## 4. `backfill`: 100M dense events, three nodes, seed 81104

| | 0.7.0 | main |
|---|---|---|
| Events per CPU-second | 734,430; 540,424; 781,739 | 769,527; 798,913; 784,437 |
| CPU-seconds | 136.2, 185.0, 127.9 | 129.9, 125.2, 127.5 |
| Seconds to W | 13.09, 14.34, 14.59 | 24.86, 20.90, 21.56 |
| To all holdings | 35.61, 37.51, 20.46 | 32.24, 25.12, 31.69 |
| Until nothing is owed | 36.47, 39.20, 20.65 | 32.40, 25.24, 31.86 |
| **From W until nothing is owed** | 23.4, 24.9, 6.1 | 7.5, 4.3, 10.3 |
| Peak GiB, all nodes | 13.7, 15.1, 13.1 | 10.7, 9.8, 11.7 |
| Peak MiB, one node | 4,888; 5,338; 4,522 | 3,983; 3,759; 4,388 |
| Bytes an event and copy | 67.0, 67.0, 66.8 | 66.9, 66.9, 66.9 |

## What failed
- A time limit ended 0.7.0's second backfill (rc 124) after it had printed all its figures. In that round the cores waited 14 s for their host.
- The filter of the output dropped `mixed`'s separate rows for funds, statements, movements and scans. All but the scans are in the totals.

## Commands
Builds, side by side (538 and 545 s): `cargo build -q --locked --release -p ledgerproof` for 0.7.0, and the same with `-p harness` for main.
All ran in main's checkout. `H` is its `target/release/harness`, `B` the `ledgerproof` under test, and `D` a new folder there. A run of the first benchmark was 1 then 3, and of the second 2 then 4. Output filters and `timeout`s are left out.

```sh
# 1
$H wallets --binary $B --dir $D --events 60000000 --seed 81101 --seconds 2 --rates 300 --singles 200
# 2
$H mixed --binary $B --dir $D --events 100000000 --seed 81103 --nodes 9 --zones 3 --rate 3000 --seconds 20 --timeline
# 3
printf 'history_blocks = 122944\nhistory_events = 30000000\nevents_per_account = 500\ncontracts = 1000000\nitem_flows = true\nseed = 81102\n' > k.toml
mkdir od; $H oracle --profile k.toml --dir od --marks 512 --wallets 10 --detail brief --out oracle.bin   # once
$H queries --binary $B --profile k.toml --dir $D --timeline 18 --rate 0.5 --scans 0.01 &
# As soon as the first node listens, with U = "--url ... --token=..." for all nodes, from cluster.json under $D:
$H queries $U --oracle oracle.bin --timeline 15 --rate 300 --scans 0.01
# 4
$H backfill --profile benchmarks/profiles/dense.toml --binary $B --dir $D --events 100000000 --seed 81104
```
