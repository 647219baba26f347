# The upgrade to 0.7.0

The changelog must tell an operator how long the index by account takes to build, how much disk it needs, and what is answered meanwhile. Only a backfill had been measured.

## The measurement

0.6.0 (2251ef7b) backfilled 20 million events in 81,984 blocks, with 40,000 accounts, a million contracts and 1,200 funds. Its three nodes shared one machine and a folder archive.
It answered 313 questions: holdings and statements of 60 wallets and 80 funds, 20 pages of movements, and 13 in SQL. Each run below started a release build of 8e9c52ce on a copy of those folders, with no source.
The files were in the page cache, and the machine's other cores were busy.

| Run | Until no event is unindexed | Until no work is owed | CPU-seconds of all nodes |
|---|---|---|---|
| Six cores, twice | 4.7 and 5.3 s | 5.2 and 5.7 s | 15.4 and 17.1 |
| The same with four clients, twice | 4.8 and 5.2 s | 5.5 and 5.8 s | 16.0 and 16.7 |
| One core, with four clients | 27.8 s | 32.8 s | 30.7 |
| Six cores, with every node killed once while indexing and three times while funds were summed | | 12.2 s | |

The times count from the start of the processes, and the first 1.7 s pass before any node answers. 0.6.0's own backfill had taken 18 CPU-seconds.

| Bytes an event | Before | At the peak | Afterwards |
|---|---|---|---|
| Each of the two copies on stores | 41 | 68 | 65 |
| The archive | 41 | 67 | 67 |

This history is too short for a large merge, whose inputs and result are on the stores together. So the changelog's allowance for that comes from the design, and not from this run.

On six cores every question waited for the index, and none was refused. On one, 16 got `not_ready` after 5 to 7 s, and the slowest answer took 10 s. SQL was answered throughout.
Every answer that came during a build had all of 0.6.0's fields unchanged. So had all 313 after each of the four runs with clients, and `check` was clean.

## A table of emitters in the stored data

A release's stored data must have every kind of file, and a table of emitters is written only for over 32 runs or 2 million legs.

| Way to get one | |
|---|---|
| 2 million legs | About 10 MB in the encrypted archive, which does not compress |
| Hold merges back with a range that never completes, while the tip adds runs | Tried. A faulty range is probed without a lease, so merging went on and there were never more than 8 runs |
| **A setting for tests, `least_table_cost`** | Chosen. It is taken out of the configuration before the data is stored |

The stored data lacks the query log's `past-share`, which is written only when the log fills a tenth of a disk.
