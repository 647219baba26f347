# What fetching and three copies cost

## The problem

Sealing was under half of a backfill's CPU. In a profile of 0.2.0, the shared async threads took 469 ns of each event's 1,230, mostly for copies, and two thirds of that
in the kernel. Hashing and encryption, which the promises need, took 68.

**Every timing here was taken while others built**, at a load of 20 to 150 on 32 cores. Shares within one profile mean something, and differences between runs of
under a tenth do not. The changes to copies went in together, so each one's gain is read from the system call or function that it concerns.

## Copies

`perf record` of `harness backfill --events 40000000`, in ns for each stored byte, all three copies. The second build also had the new segment format and the locator,
and so 61.5 bytes an event for 48.5. BLAKE3's work is the same in both, so its row shows how much is the machine's doing.

| | 0.2.0 | 90ef19e | Change |
|---|---|---|---|
| BLAKE3 | 0.64 | 0.52 | Hashed 128 KiB at a time as it arrives, and not 1 MiB on another thread |
| Futex and thread switches | 0.57 | 0.08 | A transfer stays on one thread that has its own runtime |
| Sending; receiving | 1.03; 0.94 | 0.62; 0.55 | The same, and 512 KiB for each write |
| Writing | 0.85 | 0.49 | 4 MiB for each direct write, not 1. At most 128 KiB of a large file go through the page cache, not 1 MiB |
| Syncing | 0.46 | 0.15 | One thread syncs a bulk write's files in turn. Five at once had spun on the same locks |
| AES-GCM | 0.76 | 0.34 | `aws-lc-rs` has AVX-512 code, and `ring` only AVX2. It builds with a C compiler alone |
| Copies in memory | 0.61 | 0.48 | None: they are inside rustls |
| Creating files | 1.01 | 0.67 | None. It is ext4 searching past what other processes have deleted |

That pair flatters us. Run side by side at a load of 110, with 20M events and two workers a node, 0.2.0's async threads took 313 ns an event. The new bulk threads took 227,
or 3.7 ns a byte, and the other async threads 115, of which consensus's 62 go with the run's 17 s and not with its events. On full cores no thread has to be woken from idle, and
that was most of what we removed. **The whole backfill then took 23.0 CPU-s against 0.2.0's 22.0.** The further bytes and the locator used up what copies and sealing had gained.

We first meant to give bulk copies one multi-threaded runtime. But an upload hands its buffer to and fro within one task, and tokio answers a task that wakes itself by
waking another worker. So `net::Threads` is a row of single-threaded runtimes, and backfill uses it too. A socket is watched by the runtime that opened it, so idle connections are
kept by runtime, and the server moves a connection to the runtime of the route that is called. The same mechanism gives consensus and the tip's copies threads that no question can hold.

## The kernel's share

A profile on idle cores then gave the copies' threads 258 ns an event: BLAKE3 36, AES 30, copies in memory 30, other user code 21, sockets 79, the disk 28 and other kernel work 34.
The sockets moved 16 of their 79. The rest was for each packet, much of it *sending* inside the receiver's calls. The kernel's default was BBR, whose pacing sets a timer for each packet.

A bare transfer over loopback, beside seven busy threads, in ns a byte for both ends, twice each:

| | Reads of 64 KiB | Of 512 KiB |
|---|---|---|
| BBR | 0.68, 0.59 | 0.40, 0.37 |
| CUBIC | 0.30, 0.33 | 0.19, 0.25 |
| Reno | | 0.17, 0.25 |

Nodes now ask for Reno, which every kernel lets any user have. A first try in the product showed no gain. It had set the option after connecting, and we think that pacing had stayed on.
Between machines the choice of algorithm made no difference, but [a bound on the send buffer](copy-sets.md#what-the-sets-cost-between-machines) gained about 5%.

## Records without rustls's buffers

rustls asks its socket for 4 KiB at a time, allocates for each record, and with our buffers copied a byte five times between two nodes. Its unbuffered interface still copies twice at each end.
So we took the keys after the handshake, as kernel TLS would, and sealed and opened records ourselves (`net/src/tls.rs` at ed9fdf1), tested against rustls at the other end.
**It promised 2% of a backfill, and we removed it**: that does not pay for 200 lines of TLS of our own. What stayed is a buffer under rustls that is filled 512 KiB at a time, and freed when it is empty.

| Change | Gain | Measured by |
|---|---|---|
| Our own records (removed) | User time from 1.97 and 1.82 ns a stored byte to 1.63 and 1.65 | Three processes that only store, alternating |
| Reno, with those | Kernel time from 3.23 and 2.89 to 2.78 and 2.19 | The same. It is noisy |
| Copying a record's content and encrypting it in place (removed with them) | 0.195 ns a byte, against 0.22 and 0.26 for encrypting it from where it lies | 1 GiB of cold memory. We had expected the opposite: the copy fetches memory faster than the cipher does |
| Building files at an aligned address, so that the writer's copy needs no other buffer | One cold copy of five | Not measured apart |

In alternating profiles of 40M events on an idle machine of 8 cores, the copies' threads took 255, 261 and 262 ns an event before these changes, and 201 to 237 in four runs with our own records.
**Back on rustls they took 211 and 208**, so in the product the gain of our own records could not be seen. That leaves out creating files, which took 3 to 33 ns in any version, by how many
files had just been deleted. It is 3.4 ns a stored byte, and the floor is about 2. BLAKE3 and AES are 55 ns, copies in memory 30, the sockets 54 and the disk 21.
We had expected twice the gain. What remains is mostly waiting for memory: the writer reads a cold file three times, and the kernel clears each page that it sends from.

Consensus takes 2% of the steady part of a backfill. The audit and the scrubber take nothing then, since they have not begun.

## What did not help

| | Result |
|---|---|
| Parsing plain frames in the socket's buffer | Copies in memory fell from 37 ns an event to 24, and the socket's own rose by 2 to 10, probably because a buffer that is still referred to cannot be reused. It was kept, since it holds a frame and not a chunk |
| Huge pages | 29.7 and 27.1 CPU-s against 27.2 and 26.2 on 0.2.0, and 43.4 against 42.3 now, with a quarter more memory. So the receiving buffers are ordinary ones |
| `SO_RCVLOWAT`, to wake a receiver once for each 512 KiB | 0.20 and 0.30 ns a byte in the bare transfer, against 0.19 and 0.25 |
| No file of sums beside each large file | Not built. It is one or two creations in about six, and without it the first read after a restart would hash the whole file |

## Page faults

They remain: 55 to 95 ns an event. Their number is about the peak memory over the page size, so in these short runs most are first touches, which no reuse avoids. Keeping
freed memory ten times as long gave 26.5 and 23.9 CPU-s against 27.2 and 26.2 on 0.2.0, and 38.3 and 21.8 against 42.3 and 23.0 now, for 7 to 17% more at the peak.
That is within the noise each time, but four times of four, so it was kept. [An earlier test](backfill-cost.md#the-allocator) had found nothing.

## The size of a checked chunk

Look-ups read a few KiB of the locator, and the store hashes 64 KiB for each. `cargo bench -p store` gave 71 µs of CPU for such a read locally, partly from the device, and 94 from another node. At 0.2 ns a byte
the hash is 13 µs of that. Chunks of 16 KiB would save 10 µs a read, or a third of a core in a cluster that makes 30,000 a second. They would need a second kind of file hash
and four times the memory for sums, so we kept 64 KiB, and did not build the other. Cached reads of up to 512 KiB, which covers a page of events, now stay on the caller's thread.
