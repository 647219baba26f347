# The fixed cost again, and the rows of movements

This follows [the fixed cost of a question](fixed-cost-of-a-question.md) and [the plan cache](plan-cache.md). The targets were a transaction in 3 ms, a wallet in 2 CPU-ms,
100 movements in 30 CPU-ms, and a million exported movements for each CPU-second. **None was shown to be met, and the last is missed by 25 times.**

## The measure

The machine was shared, and one program's `select 1` cost from 3.1 to 5.6 CPU-ms within minutes. Runs in turn could not show a gain of a fifth.
So both programs ran at once, each as three nodes with 20M dense events, on the same three cores. They took turns at 100 questions, twelve times, and the figures are medians.
CPU time is taken from each thread's `schedstat`, less the idle work. Each change below acts on other threads or other questions, which tells them apart. The thread that confirms
reads was not changed, and its cost agreed within 8% in every pair but the export. The figures for cbdb6930 are about 1.3 times those that 0.6.0 had on a quieter machine.

| CPU-ms; switches; median ms | cbdb6930 | Now |
|---|---|---|
| `select 1` | 4.11; 46; 3.35 | 3.59; 32; 3.07 |
| An absent wallet | 3.29; 44; 2.76 | 3.25; 38; 2.68 |
| The same at 1,000 a second | 2.12; 24 | 2.02; 23 |
| A transaction | 6.49; 68; 5.71 | 5.27; 45; 4.68 |
| The same from disk | 7.63; 73; 6.76 | 6.32; 52; 5.63 |
| 100 movements of a small fund, from disk | 39.1; 166; 24.1 | 36.7; 143; 22.5 |
| An export of 168,000 movements | 4,314 | 4,225 |

## A regression that was not found again

[The dense benchmarks](dense-benchmarks.md) had a transaction at 8.0 CPU-ms against 5.6 in 0.6.0, and a fund's first page at 14 against 8. `harness wallets` ran both again, at 10M events on four busy cores:

| CPU-ms, for the seeds 31 and 32 | 0.6.0 | cbdb6930 |
|---|---|---|
| A transaction | 9.9, 8.5 | 10.7, 8.1 |
| The largest fund, first page | 9.7, 11.6 | 8.4, 7.1 |

The profiles show no new work in either. It was not run again at 100M events on 32 cores, so a cause that needs those is not ruled out.

For a while we did have a fund at three times the cost of 0.6.0's. That was our mistake: only the newer program obeys `LEDGERPROOF_CORES=32`, and so it alone took
[huge pages](page-faults.md). Over two fifths of its handlers' time then went on clearing them. A short run on a new process can pay that in any version.

## What was changed

| Change | Gain by itself |
|---|---|
| A short look-up with a kept plan runs on its caller's threads, and so does a holder's search of a few pages. Its text is matched by its form, and not parsed again | A transaction's handler and SQL: 4.28 to 3.31 CPU-ms, and 27 switches to 13. For `select 1`: 1.99 to 1.51. The two parts were not timed apart, but the parser had about a third of that in the profile |
| A holder of the query log reads each writer's socket and syncs its file on one thread | The log: 1.15 to 1.07 CPU-ms for a wallet, 1.36 to 1.18 for `select 1`, and 6 to 8 fewer switches. Under load, 0.66 to 0.64 |
| A page of movements begins all its reads at once, and joins only ranges within 8 KiB. It had stopped at the first miss, and then read with gaps of 32 KiB | 34.2 to 32.4 CPU-ms in the handlers. Nothing for an export |
| A CSV cell of letters and digits is copied without a search for separators | 404 to 297 CPU-ms in SQL's threads, for that export |

Syncing on the socket's thread had been rejected, because a disk that hangs could no longer say so. With a thread for each connection it can: the caller times out, connects again, and is refused by
a new thread. We had expected 0.25 ms from it. The switches that went were the cheap ones, within one process.

## What was not built

| Option | Why not |
|---|---|
| Filling a stream's file with zeros, or writing it directly | Outside the product, on ext4 without a journal, a sync took 126 to 186 CPU-µs when appending, 118 to 133 over zeros, and 107 to 113 directly. A file system with a journal was not tried |
| Holding the first line back, or keeping it in a holder's memory | About 7 switches, or 2. But the log must have a question whose node is killed |
| Asking fewer voters | A generation needs all of three voters to vouch for it, or four of five |
| A runtime of one thread for each core, so that a task wakes no second thread | About 5 switches. But a large fund's parts would no longer run side by side |
| Skipping the physical optimiser for a plain scan | It is 3% of a transaction |
| A cache of blocks' times | It would hold all of a benchmark's chain, and little of the target's |

## What is left

A wallet's fixed cost is the log's 1.1 ms, of which two syncs take a third, about 0.4 for the view, 0.25 for HTTP, and about 0.6 in the handler. Half of it is the kernel's, and no function of ours has 1%.

Fetching the rows takes about 37% of the samples of a page of movements, or 0.15 CPU-ms a row from disk. Two thirds of that is the reads, of which a row takes about eight: the narrow columns, two runs of
numbers, a hash, two addresses, a time and their sums. The rest of the page was the index by fund, and waiting.

The export has 34 rows on each page of 4,096 events, and costs 25 µs a row. Reading and unpacking the pages is about half of that. Just copying and hashing such a page takes about 100 µs, or 3 µs a row.
So a million rows a CPU-second cannot come from pages, unless a fund has a tenth of all events. It needs the hash and the counterparty beside each leg, which would take over 50 bytes more for each.
