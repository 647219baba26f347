# Benchmarks that show the target's load

**The problem.** At 100 billion events an account has 500. In the benchmarks it had under one, and the oracle left out wallets with over 300 transfers, because "a busier one costs by its history, whatever the index".
A study found that this hid a fourfold loss of capacity. The design was being tuned for the wallets that it was good at.

## The oracle of wallets

| Option | Result |
|---|---|
| Fix a few blocks for each wallet before the pass, and keep sums at those | Small, but popular wallets would repeat the same few questions, and a page of movements needs each asset's balance before it |
| A second pass for those balances | Doubles the cost |
| Keep every leg of the sampled wallets, as a fingerprint and a row's hash | Chosen. It judges any block, and every cell of a statement or a movement. It takes about 50 bytes a leg when finished |

Wallets are drawn alike from all accounts, since that is what "the median wallet" means. The earlier sample took the recipients of random transfers, which favours busy ones, and then cut those off. The 16 busiest are always added.

## What else flattered the figures

| It was | It is |
|---|---|
| Wallets were asked about only at the last block, where any cache of answers has them | At any block |
| Funds' blocks were drawn evenly, and the median block has about 3% of history before it | `mixed` and `onboarding` draw blocks as densely as events lie. `queries` is as it was |
| Files stayed in the page cache once read | They are evicted four times a second |
| A new fund was a copy of a known one, and nearly all had under 20 wallets | It is a new choice of 1 to 2,000 wallets, with each power of ten as likely |
| A backfill was over when its backlog was 0. That count leaves out merges of one shard, and any that the next merge makes due | The clock stops at the start of a second in which the cluster holds no lease for such work |
| Each `--binary` served its own chain | One simulator serves both |

Two things make figures easier, and both are asked for by the targets: items now net out, and holdings count to their first 1,000 rows. So figures from before this change cannot be compared with these.

Statements and movements are asked of wallets only. The oracle has no fund's inflows and outflows, and the checker judges those.

## The first figures

0.6.0 and 216af365, which has most of the fixes of 0.6.0's bugs and no index by account, ran in turn on 32 cores with three nodes, at 100M events, with the seeds 7101, 7102 and 7103.
The commands were `harness wallets --seconds 3 --rates 50` and `harness backfill`. Look-ups are from disk, without idle work. Every answer was right. The host was noisy, most of all for the first seed.

| CPU-ms | 0.6.0 | 216af365 |
|---|---|---|
| Median wallet, holdings | 76, 64, 70 | 82, 76, 66 |
| Its 100 movements | 88, 83, 100 | 114, 102, 90 |
| 99th percentile, holdings | 1,317, 1,322, 1,409 | 1,587, 1,415, 1,401 |
| Its 100 movements | 1,166, 1,352, 1,245 | 1,512, 1,476, 1,255 |
| Busiest wallet, holdings (3 to 6 questions) | 3,321, 3,467, 2,294 | 6,149, 3,658, 2,791 |
| Largest fund, first page | 6.7, 11.3, 8.0 | 15.3, 14.2, 13.4 |
| Largest fund, whole | 225, 416, 204 | 265, 456, 229 |
| Transaction | 5.6, 5.8, 5.0 | 8.1, 7.9, 8.0 |

| Thousand events per CPU-second | 0.6.0 | 216af365 |
|---|---|---|
| Dense, 44 bytes an event | 936, 934, 1,040 | 876, 997, 989 |
| `million-contracts`, 51 bytes | 666, 883, 973 | 817, 925, 913 |

A transaction and the largest fund cost more in all three pairs, so the fixes may have slowed them. [A smaller run did not show that again](fixed-cost.md#a-regression-that-was-not-found-again). Backfill kept only 4 to 8 of the 32 cores busy.
