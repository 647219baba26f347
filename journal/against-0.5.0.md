# What the fixes since 0.5.0 cost in speed

e96840fe and 7effbbcc ran in turn, three times each. [Their figures](figures-of-0.6.0.md#on-one-machine) come with the method. The last fixes to files, restores, sign-out and the query log came later.

| Each run, in order | 0.5.0 | 7effbbcc |
|---|---|---|
| Backfill, thousand events per CPU-second | 888, 971, 911 | 1014, 907, 958 |
| Backfill, million events a second | 4.66, 7.64, 7.66 | 7.32, 8.76, 4.38 |
| Bytes an event in each copy | 50.7, 50.7, 50.7 | 50.8, 50.6, 50.7 |
| Peak memory of all nodes, MiB | 5046, 5184, 5577 | 4879, 4851, 5437 |
| Holdings at 300 a second, median ms | 2.7, 3.1, 3.3 | 3.0, 3.3, 3.1 |
| Their p99, ms | 8.4, 9.6, 6.1 | 6.5, 6.1, 5.6 |
| The largest fund's holdings at 10 a second, p99 ms | 31.6, 35.7, 38.3 | 46.2, 46.8, 39.8 |
| Its whole statement over HTTP, ms | 203, 235, 225 | 229, 305, 237 |
| The same by the command line, ms | 360, 361, 361 | 390, 471, 406 |
| Reconciling all funds, with the upload, ms | 309, 300, 326 | 351, 396, 338 |
| One token's transfers in SQL over HTTP, ms | 44.7, 50.6, 55.1 | 49.0, 50.5, 52.1 |
| The same by psql, ms | 87, 98, 111 | 99, 124, 146 |
| All funds at 12 blocks in SQL, s | 0.99, 1.99, 1.93 | 2.03, 2.06, 1.93 |

The backfill and ordinary holdings are within the noise, which is large: each version had one backfill that took about 21 s, where the others took 11 to 13.
Large answers are slower. Reconciling all funds takes 14% longer, the largest statement by the command line 12%, and the largest fund's p99 29%. In each of those, the ranges do not overlap.

Nothing was profiled, so no cost is tied to one fix. Buckets, whose uploads are now signed, were not measured, nor were `backup` and `restore`.
