# A hung disk stopped its whole node

**Found by** an independent test of the core under faults, run by a model.

**How it showed.** A node's block device stood still. The node left nine in ten questions unanswered, though others had every file, and `/healthz` got no reply.

**Cause.** Short reads ran on the async threads with `RWF_NOWAIT`. On a miss, a recent Linux starts the device all the same, and blocks while its queue is full. We knew that, and [had used it](../cost-of-a-wallet.md) to begin reads cheaply.
A limit of 16 such reads counted only those that were still waited for, so reads that had been given up filled the queue.

**Fix.** The caller's thread first asks `cachestat` whether the page cache has every page, and leaves all else to the thread that loads. That removed the second way to start a read, with its limit.
Kernels before 6.5 lack the call, and by their source start nothing for such a read. If a later one refuses the call, each read takes a thread. Neither case was run.
A lint keeps the file system out of the rest of `store`. The other crates were read for the same mistake, and touch a disk on async threads only while the node starts.

**What is left.** A page that is evicted between the two calls, or that has the kernel's mark for reading ahead, can still start the device.

**Cost.** A cached read makes one more system call, and each miss wakes a thread. These are of `harness wallets` at 3M events, in one run each of debug builds on a crowded machine, where questions that read little also differed by a tenth.

| CPU-ms for the median wallet | From disk: before; now | From memory |
|---|---|---|
| Holdings | 7.6; 8.9 | 6.5; 5.6 |
| 100 movements | 26.9; 32.6 | 22.9; 25.8 |
| A transaction | 10.5; 12.6 | 10.2; 11.2 |

Busier wallets from disk cost up to 60% more. A device now has 16 small reads under way where it had up to 32, and the most questions a second were not measured again.

**Test.** `a_read_on_the_callers_thread_asks_nothing_of_the_device`. In the independent test, the node now answers all 300 questions.
