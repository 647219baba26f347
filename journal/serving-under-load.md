# Serving under load: where a question's time goes

The target is 4,000 questions a second at a p99 of 50 ms, on nine nodes and 32 cores, with 100M dense events out of the page cache. At that rate 65% failed, with half of the cores idle.
**Now none fails, but the p99 is 3.3 s, so the target is still missed.** At 3,000 a second it is 88 ms. The targets for a lost zone and for a wallet's CPU are missed too.

## The measure

Each reply now has a `Server-Timing` header. A request's waker and a few guards put every moment down to one activity, and `harness mixed` averages those. Time on another node shows only as `peer`.
All figures are of `harness mixed --nodes 9 --zones 3 --events 100000000 --seconds 15` on an idle virtual machine, with every answer checked. **Each is one run**, and the host stole up to five of the cores in some.

| ms | Before, at 2,000 a second: typical | Slowest 1% | Now, at 3,000: typical | Slowest 1% | Now, at 4,000: typical | Slowest 1% |
|---|---|---|---|---|---|---|
| Computing, or blocked in the kernel | 4.5 | 54 | 2.1 | 5.6 | 2.4 | 13 |
| Ready, with no thread free | **212** | **6,324** | 0.7 | 8.6 | 3.9 | 245 |
| Admission's turn | 1.0 | 219 | 0 | 0 | 0 | 0 |
| Confirming the view | 2.2 | 2.4 | 1.2 | 1.9 | 2.4 | 2.7 |
| The node's own disk | 2.4 | 5.3 | 0.3 | 7.8 | 2.0 | 8.8 |
| Other nodes, and their disks | 106 | 1,607 | 2.2 | **114** | 12.8 | **3,287** |
| The query log | 38 | 24 | 6.1 | 9.2 | 10.3 | 7.0 |
| Other waits | 4.5 | 7.1 | 0.3 | 11 | 0.9 | 43 |
| Sending, and the client | 5.9 | 5.5 | 2.1 | 8.4 | 4.2 | 4.7 |
| **In all** | 377 | 8,249 | 14.9 | 167 | 38.9 | 3,611 |
| Cores: busy; waiting for the disk; idle | 16; 12; 1 | | 17; 3; 9 | | 21; 5; 3 | |
| The disk: reads a second; ms for each | 42,000; 5.4 | | 37,000; 0.7 | | 47,000; 0.9 | |

A typical question waits for other nodes 1.5 times in a row, and a page of movements 2.3 times. The view and the log add one round trip each.

## The cause

We had suspected admission, the pools of threads, merges and the query log. It was the disk, which all nine nodes share, and which gives 40,000 to 47,000 reads or about 600 MB a second.
Pages of movements are a twentieth of the questions and made three quarters of its reads.

That alone would only make them slow. But a read that is told not to wait [starts the device](cost-of-a-wallet.md), and the kernel blocks it once the device's queue of 256 is full. So every thread of each node's runtime stood
in the kernel, and questions that needed no disk waited for a thread. The log's syncs waited in the same queue. After 20 and 25 ms, reads also began again on threads of their own and with wider ranges, which fed the queue.

## What was changed

| Change | Gain |
|---|---|
| 64 MiB of the files' saved hashes stay in memory, and a fund's page reads only the ranges of tokens that it needs | Together, at 2,000 a second: 21.1 to 20.2 reads and 310 to 273 KB a question, and a p50 of 372 to 149 ms. The seeds differed. We had expected half of the reads to go. The memory covers all of this chain, and 1% of a store at the target's size |
| [A short and fair queue for the disk](../docs/internals/storage.md#reads), to which scans and merges give way | A read takes 0.7 to 1.1 ms and not 5. Wallets keep a p50 of 33 ms while movements wait for seconds |
| Pages of movements have turns of their own | Not measured: no run ran out of turns |
| Under load the log's writer and the rounds of reads run only every 3 ms | **Not shown.** Without movements a question made 3.3 writes in place of 3.6, and took 4.3 CPU-ms in place of 4.7, with the next row's gain |
| A page of balances is written without serde | Not timed apart |
| Voters that failed the last round get 10 ms to vouch, and not 100 | With a zone killed, the slowest 1% wait 11 ms for the view, and not 156 |
| A hedge goes ahead as soon as the others end. A starting node reads other copies first | Not timed apart |

All but the first row were measured together, and with a change that took a page of movements from 490 reads to 350.

| A second | Before: p50; p99; failed | Now |
|---|---|---|
| 2,000 | 372 ms; 8.1 s; 0.5% | 24 ms; 844 ms; none |
| 3,000 | Not run | 15 ms; 88 ms; none |
| 4,000 | 65% failed, even with the first row's changes | 39 ms; 3.3 s; none |
| 4,000, without movements | 24 ms; about 1 s; none, with those changes | 11 ms; 530 ms; none. After the third second, no second's p99 was over 35 ms |

The run at 2,000 is worse than that at 3,000. Its seed differs, it took 7.9 CPU-ms a question against 5.5, and its first four seconds were slow.

| Not built | Why |
|---|---|
| Priorities for the kernel's I/O | Only some schedulers obey them, and they starve the lowest class for up to 10 s |
| io_uring with direct reads | The device is the limit, and not the calls. Containers often forbid it |

## What stands in the way

1. **The disk.** At 4,000 a second the mix needs 11.6 reads a question, which is all that it gives. Without movements it needs 4.5. A page must take under about 70 reads in place of 145, after the kernel has joined them, or each node needs a disk.
2. **The first one to four seconds**, in which the p99 is 0.4 to 1.7 s, mostly on disks. The cause was not found. A file of up to 512 KiB is read whole at its first use, and a backfill leaves merges and deletions behind.
3. **A node's return.** With a zone killed, paused or slow at 2,000 a second, no question failed, but the worst second's p99 was 2.3, 2.4 and 0.5 s, where the target is 0.3. Each came as the zone returned. The slowest waited
   for other nodes, and 0.5 s for a thread. Without movements and before these changes it was 1.1, 0.5 and 0.2 s. With 20M events on eight cores it is 0.45 s after a kill and 0.31 s after a pause.
4. **CPU.** A question of the mix takes 5.0 to 5.5 CPU-ms. In a profile at 1,000 a second on eight cores, the query log had 14% of the busy time, confirming views 15%, and the allocator 7%. No function of ours had 1%.
   A wallet alone and a transaction alone were not measured again, and nothing here makes them much cheaper. Each token is still sought among all users in turn.

## Overload

`harness overload` with 4M events, three nodes on two cores, and phases of 10 s. Nothing was changed for it.

| Flood | Offered, against the capacity | Answered | Within 2 s | Median refusal | No reply |
|---|---|---|---|---|---|
| Funds, on 4,000 connections | 4 times | 136% | 135% | 39 ms | None |
| Wallets, on 4,000 | 4 times | 87% | 66% | 47 ms | None |
| Funds, on any number | 9 times | 100% | 10% | 95 ms | 73% |
| Wallets, on any number | 10 times | 97% | 14% | 144 ms | 57% |

So at ten times the capacity over 90% of it is answered, but late, and **most requests get no reply**. That is still [the price of answering first](admission.md#a-flood-of-cheap-questions): two cores cannot accept and refuse 20,000 new connections a second as well.
