# Comparing with cryo and Envio

**Problem.** The target is twice the fastest peer on the same chain and cores. Earlier figures for the peers came from a
mock with only transfers, and varied twofold. `benchmarks/peers` runs all three against one Corvid chain; its README says
where their work differs.

## Giving each its best shot

cryo 0.3.2, on six cores and 10M events, one run a cell, at load averages of 40 to 85 on 32 cores. Wall time was too
noisy to rank the settings alone, so CPU time decided.

| Blocks a request, a chunk; chunks at once | Logs/s | Logs per CPU-s | Transfers/s | Transfers per CPU-s |
|---|---|---|---|---|
| 1, 1,000; 4 | 365,000 | 158,000 | 378,000 | 167,000 |
| 20, 200; 4 | 538,000 | 185,000 | 513,000 | 188,000 |
| 64, 512; 12 | 473,000 | 169,000 | 619,000 | 169,000 |
| 8, 64; 12 | 692,000, 768,000 | 184,000, 181,000 | 600,000, 458,000 | 179,000, 180,000 |
| 4, 16; 24 | 801,000, 527,000 | 186,000, 194,000 | 525,000, 444,000 | 151,000, 144,000 |
| 16, 16; 24 | 704,000 | 221,000 | 557,000 | 161,000 |
| **32, 32; 24** | 613,000, 779,000 | 218,000, 224,000 | 643,000, 748,000 | 182,000, 176,000 |

One request a chunk was cheapest for logs. Small chunks cost bytes: 65 a log, against 57.5 with chunks of 1,000. Telling
glibc to keep freed memory cut system time from about 2.5 s to 1.8 s, of 16 s in all, and was kept. Huge pages, no
sorting and fewer requests in flight each changed CPU time by under 5%.

Envio 3.14.0 never kept two cores busy. On 2M events, requests of 5, 20 and 100 blocks gave 37,000, 38,000 and 41,000
transfers/s, and of 10,000 blocks 27,000; batches of 1,000 and 50,000 were slower than 5,000. On 1.5M events 20 blocks
beat 100, so 20 stayed. It runs with no rollback, no checksummed addresses, no block fields and no balances.

## Result

Two sets of three alternating rounds, at e5c371f with seed 41 and at 985c3a8 with seed 42, neither tuned on. The load
average was 34 to 133, and every contender ran at `nice -15` to keep other work off its cores, which only partly worked.

| Thousands of rows | A second, each run | Per CPU-second, each run |
|---|---|---|
| LedgerProof | 4,401, 4,714, 2,607, 4,981, 2,861, 4,493 | 1,143, 1,182, 1,094, 1,258, 1,250, 1,064 |
| cryo, all logs | 833, 1,176, 805, 1,144, 730, 915 | 215, 224, 208, 221, 210, 178 |
| cryo, transfers | 606, 859, 532, 912, 881, 706 | 182, 184, 177, 181, 181, 142 |
| Envio, transfers | 73, 67, 61, 69, 70, 70 | 41, 37, 39, 39, 38, 37 |

By medians LedgerProof is 5.1 times cryo per second and 5.5 times per CPU-second. Its worst run against cryo's best is
2.2 and 4.7 times. Someone who wants only transfers would credit cryo with the 55% of events that the source filtered
out for it, and the medians then differ 2.6 and 2.9 times.

This does not show how much of the lead is the protocol. cryo parses JSON and LedgerProof does not, and there is no run of
LedgerProof over JSON-RPC to separate the two. LedgerProof's runs also last only 2 to 4 s, start-up and election
included, because the disk allowed no larger chain.

The source was not the limit: cryo kept its cores at most 17% busy and Envio 1%, and it served 3.4M logs/s or more to a
client that discarded them, about three times cryo's best.

## What went wrong

- The first discarding client was one Python process, and read 0.8M to 1.0M logs/s. That would have passed for the
  source's ceiling, right beside cryo's speed. With a pool of processes it reads over 3M.
- cryo once aborted the interpreter while that was shutting down, so its job now exits without the shutdown.
- `NODE_ENV=production` crashes Envio at start unless a GraphQL endpoint is configured, even with Hasura off.
- The harness later gained a first line, and our script had stopped its clock on the first. A trial run gave 66M events a second.
  It now waits for the line that it means, and fails without it.

## Again, on an idle machine

46c53e9 on the machine of [against-0.1.0.md](against-0.1.0.md), with
`--cores 0-5 --source-cores 6-11 --events 30000000 --seed 60602`, in three alternating rounds. Envio was not run again.

| Thousands of rows | A second, each run | Per CPU-second, each run | Bytes a row |
|---|---|---|---|
| LedgerProof | 4,834, 5,052, 4,974 | 930, 963, 957 | 45.9 |
| cryo, all logs | 877, 856, 868 | 164, 158, 161 | 67.5 |
| cryo, transfers | 666, 718, 704 | 124, 134, 132 | 98.2 |

By medians that is 5.7 times cryo per second and 5.9 times per CPU-second. The source was at most 15% busy under cryo. On six cores
an event costs a quarter less CPU than on all 32 of the same machine, though the chains differ too.

## ClickHouse with a table of legs

`clickhouse-legs` has run whole only at 2M events, on one core of a busy machine, with the index by account at 8d040073. It took 373,000 events per CPU-second and 121 bytes each, against our 344,000 and 67. Our fixed costs weigh heavily at that size, so this says little.
Its holdings took 6.1 CPU-ms for the median wallet and 6.6 at the 99th percentile. At 30M events on 16 idle cores we made 817,000 at 98eb75c0, and its run was cut off after three minutes by our own time limit.
