# A backfill in format 3, against 0.4.0

The aim was at least 1.6 times the events per CPU-second of 0.4.0, in at most 52 bytes an event. **In these runs the bytes are met, and the CPU has not moved.**

All are `harness backfill --profile benchmarks/profiles/million-contracts.toml --events 20000000`, with three nodes and the source on four cores, on a machine
whose load was 120 to 220. Every answer was right. Sizes are exact. CPU times are not: one unchanged program took 4 and 29 CPU-seconds for the same short run that day.

| | Bytes an event in each copy | CPU-seconds | Seconds until all holdings |
|---|---|---|---|
| 0.4.0 | 65.7 | 28.2, 24.1, 27.0 | 27.2, 13.7, 11.8 |
| 1a177ca1: format 3, the new indexes, and the archive as the third copy | 54.6 | 28.8, and 48.2 on tmpfs beside another run | 10.6, 18.8 |
| With the contract dictionary and packed blocks too | 50.9 | 28.4, 26.5, 23.9, 28.1 | 21.4, 10.8, 10.3, 11.1 |

The dictionary by itself saves 3.7 bytes an event here, not counting its own bytes in the ledger. Its effect on CPU was not measured apart from that of packed blocks.

## Where the time went

One profile of each, in ns an event, from runs of about the same length:

| Threads | 0.4.0 | 1a177ca1 | With dictionary and packed blocks |
|---|---|---|---|
| Fetching, sealing and indexing | 673 | 765 | 706 |
| Copies | 294 | 169 | 169 |
| Shared: rollups, answers and start-up | 230 | 263 | 272 |
| Consensus and its log | 100 | 123 | 173 |
| The locator | 34 | 27 | 35 |

Copies gained 125 ns, from fewer bytes and one transfer less. Sealing gained nothing: format 3 [costs more to make](transcoding.md), and packed blocks and IDs win only part of that back.
Consensus lost about 50 ns when the dictionary came, since every node applies and logs its entries.

A run of 20 million events is hard on the dictionary, which is still being made when it ends, and has several fixed CPU-seconds. A longer one should do better, but nothing here suggests 1.6 times.
The profile is flat. The kernel has 22%, the holdings index 10%, copying and clearing memory 7%, the allocator 5% and the dictionary's own code 2.7%. No one function has more than 3%.

## On an idle machine

Later, 100 million events on 32 idle cores, 0.4.0 and 8ae94a34 in turn:

| | Thousand events per CPU-second | Million events a second | GB on disk |
|---|---|---|---|
| 0.4.0 | 755, 795, 668 | 4.02, 4.41, 3.19 | 20.2 |
| Format 3 | 855, 830, 817 | 7.96, 9.01, 7.42 | 15.4 |

That is 1.10 times per CPU-second and 1.98 by the clock, or 1.07 and 1.89 without the third run of 0.4.0, which the host slowed. The clock gained far more than the 1.3 that
fewer bytes explain, and we did not find out why. Each version ran its own simulator, which now sends packed blocks, so some of it may be the source's.

Other loads, at 05517dc5 and in the same way, with seed 810901. The backfills were cut to 2.5M and 15M events and took 1 to 4 s, so they are noisy. The host slowed format 3's third run.

| | 0.4.0 | Format 3 |
|---|---|---|
| `sparse`, thousand events per CPU-second | 305, 291, 280 | 285, 289, 239 |
| `huge-blocks`, the same | 962, 961, 916 | 1,014, 1,053, 475 |
| `harness onboarding`, the slowest import, ms | 621, 249, 281 | 750, 625, 640 |
| The same, p99 of other funds, ms | 206, 51, 33 | 203, 205, 204 |

That p99 is a stall of 200 ms in the second in which a node is killed. It was not traced.

## After tuning

With [the worker's changes](worker-costs.md) and [huge pages](page-faults.md), at 18e2b1a1, in the same way and with a new seed for each pair:

| | Thousand events per CPU-second | Million events a second |
|---|---|---|
| 0.4.0 | 781, 759, 807 | 3.36, 3.00, 2.91 |
| Format 3 | 959, 967, 935 | 7.54, 4.60, 7.27 |

That is 1.23 times per CPU-second, so 240 ns an event are still to be found. The last answers now list items too, which 0.4.0's did not. That cost was not measured apart.

## Not tried

- Shortening the start, and the time from W to the last answer.
- Fewer buffers under TLS, which [promised 2% before](copy-cost.md#records-without-rustlss-buffers).
