# What the fixes since 0.3.0 cost in speed

0.3.0 (cb31bde) against 26c28ff, with four runs of each in turn. Three nodes, Corvid and the client shared one otherwise idle virtual machine of 32 AMD EPYC
cores, over loopback. Its disk synced in 0.2 to 0.35 ms, so the wait for a log entry is near its best here. No question failed.

| Median (range) | 0.3.0 | 26c28ff | |
|---|---|---|---|
| Backfill, million events a second | 5.25 (4.88 to 6.36) | 5.23 (4.57 to 7.06) | Within the noise, which could hide 20% |
| Backfill, thousand events per CPU-second | 879 (868 to 893) | 868 (850 to 903) | Within the noise |
| Bytes per event | 62.7 to 62.8 | 62.7 to 62.8 | The same |
| Holdings, median ms | 2.85 (2.8 to 3.0) | 3.5 (3.5 to 3.6) | 23% longer |
| Holdings, p99 ms | 7.85 (7.1 to 11.6) | 7.5 (6.7 to 15.5) | Within the noise |
| Cheap SQL, median ms | 5.9 (5.7 to 6.2) | 7.15 (7.0 to 7.9) | 21% longer |
| Cheap SQL, p99 ms | 12.3 (10.4 to 13.2) | 14.1 (13.1 to 15.7) | Probably longer |
| Cheap SQL, CPU-ms a question | 5.0 (4.9 to 5.3) | 6.3 (6.2 to 6.7) | 25% more |
| `check`, seconds | 2.60 (2.47 to 2.72) | 1.88 (1.76 to 1.99) | 28% shorter |
| `users add`, ms | 16.2 (13.9 to 17.9) | 22.2 (21.9 to 22.5) | 37% longer |
| `funds import` of one wallet, ms | 17.2 (15.5 to 19.3) | 24.1 (21.8 to 26.0) | 40% longer |

Backfill is `harness backfill` of `uneven.toml`, 100M events. Holdings are `harness queries` at 300 a second on 20M events and 1,200 funds. The oracle checked both.
The rest ran on a demo of 10M events. Cheap SQL is `SELECT count(*) FROM events WHERE block = N`, 3,000 times at 300 a second, timed from when each was due,
and only its status was checked. A command's time includes its process's start.

Nothing was profiled, so no difference is tied to one fix. I had written in the changelog that `check` takes longer, since it now reads the whole locator. At this
size, with cached files, it did not, and I did not look for the cause. Restarts, heavy SQL and overload were not measured.
