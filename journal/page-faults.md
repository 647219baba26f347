# Page faults in a backfill

## The problem

In a profile of 100M events on three nodes, page faults took 93 ns of each event's 980. There were 1.5 million, or 6 GB of first touches, for a peak of 4.8 GB.
That is a fixed cost, which a long backfill hardly feels. But the machines are virtual, and a page that their host has taken back is dear to touch again.

An allocator that kept a backtrace of each large allocation showed one node's heap in the middle of the run:

| | MiB |
|---|---|
| Room for the events files being sealed or stored, of which about half is touched | 495 |
| The locator's keys, waiting for a run | 30 to 125 |
| First blocks of emitters, for answers and for the worker | 120 and 48 |
| Transfers and emissions on their way to the holdings index | 20 to 115 |
| Replies that are kept in case of a fault | 15 to 50 |
| All that is allocated; resident | 1,030; 1,780 |

We had suspected the kept replies. They are the least of it.

## What was tried

The count of faults does not depend on a machine's load, so the allocator's settings were judged by it, in one run each.

| | Thousand faults | Peak MiB |
|---|---|---|
| As it was | 1,387 to 1,501 | 4,716 to 4,929 |
| Arenas of 64 MiB | 1,450 | 5,003 |
| Large blocks not purged at once, and not remapped | 1,404 | 5,257 |
| The same, and nothing purged during the run | 1,298 | 5,288 |
| tcmalloc in place of mimalloc | 1,048 | 3,892 |

None of the settings is worth more than 10 ns. tcmalloc reuses memory better, but its one run took more CPU than any other, so we left it.

Huge pages cut the faults to under 45,000. On a busy machine they saved about 55 ns of user time, which we put down to fewer misses of the TLB, and cost 120 ns in the kernel.
A first try had shown nothing at all, because the build compiles out the call that the variable asks for. So we timed them on an idle machine, in turn, at b8f06cb5:

| CPU-seconds for 100M events | Six workers a node | Three |
|---|---|---|
| Ordinary pages | 133.1, 126.6, 107.9 | 109.0, 104.0, 97.2 |
| Huge pages | 134.8, 106.5, 105.5 | 120.9, 102.0, 96.8 |

They won four pairs of six, three of them by 2% or less, and took 5% more memory. So at first we left them off.

The other column was the surprise. Three workers used less CPU than six in every pair, and were no slower: 9.6 to 14.2 s, against 8.9 to 14.5. The disk sets the pace, so further
ranges under way only wait in memory, and their threads share the caches.
So a node whose source is on its own machine now has one range more under way than it has workers, not twice as many.

## Again, with prefetches

Sealing then began to prefetch its tables' entries, and a prefetch waits if it misses the TLB. We timed c5ed81bb in the same way, with the columns in the other order. Its host was busier.

| CPU-seconds for 100M events | Six workers a node | Three |
|---|---|---|
| Ordinary pages | 126.9, 114.8, 110.1, 110.6 | 125.6, 113.2, 105.8, 106.0 |
| Huge pages | 117.3, 103.4, 104.7, 104.5 | 115.0, 101.0, 100.7, 100.8 |

Six workers now cost 1% to 4% more than three, where they had cost 4% to 22% more. Huge pages won all eight pairs, by 5% in the four that the host disturbed least.

They have a price on a small node. After a demo's backfill each of its nodes held 378 to 501 MiB, against 205 to 260. **So a node uses huge pages if it has more than one worker.**
