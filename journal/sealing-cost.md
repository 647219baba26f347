# Why an idle machine was slower, and what sealing could shed

*Partly reversed: [pages-that-stand-alone](pages-that-stand-alone.md) replaced these sorted dictionaries, and [sealing-in-short-loops](sealing-in-short-loops.md) reuses buffers after all.*

## The problem

A backfill took 1.6 times the CPU on an idle machine as on our busy one, and its 32 cores were idle for half of the 12 s. We
blamed the first touch of fresh memory, since huge pages had gained 14%, and suspected Corvid for the waiting. **Both guesses were
wrong.**

## What a profile there showed

9e92c81, `harness backfill --events 100000000 --seed 5`, one run for each line.

| | |
|---|---|
| The processor | Has no AVX-512. The busy machine's has, and an earlier machine of this kind was Zen 3 against our Zen 4. |
| Sealing alone on one core | 442 ns, against 382 to 458 on the busy machine (best runs 431, and 360 to 403); BLAKE3 68, against 50 |
| The same functions with all cores at work | 1.4 to 2.4 times their cost on the busy machine, whether or not they miss the cache |
| Page faults and their TLB flushes | About 80 of 1,560 ns, by the kernel's largest symbols |
| Never returning memory (`MIMALLOC_PURGE_DELAY=-1`) | 144.5 CPU-s, against 146.0 and 146.7 |
| The disk | Took 1.6 to 2.1 GB a second throughout, with up to 12 cores waiting for it. Three copies are 15 GB. |
| With the data in memory (`--dir /dev/shm`) | Hardly a core idle, but 202 CPU-s, most of the rise in the kernel. 9.0 s against 9.7 and 10.2. |

So the cores wait for the disk. An older processor explains a factor of 1.2 at most. The rest comes when all cores run, and is spread
evenly, as it would be if two virtual cores shared a real one; a guest cannot see whether they do. Figures from the two machines
still must not be compared.

Buffer pools were not built. Counting faults on the busy machine gave 1.3 GB of pages for a peak of 1.5 GB: each is touched once,
and a steady backfill faults nothing. One kind of fault was avoidable. The address table was read before it was written, so each
of its pages faulted twice, the second time with a TLB flush on every core: 23 ns an event.

## The dictionaries

Hashing addresses was the largest stage. Four designs, in ns an event for both address columns, from profiles of
`examples/costs.rs`:

| Design | Alone | What it waits for |
|---|---|---|
| A hash table, with batched look-ups (9e92c81) | 68 | Two cache misses a key |
| Append each key to one of 256 buckets, then sort each | 61 | Stores to 512 places in memory |
| Sort prefixes, then fetch the keys in order | 77 | One miss a key to load, and one to store |
| **Deal each batch into buckets within the cache, then sort each** (c457d0c) | 50 | Nothing in particular |

We expected the second to take half of the table's time, and misses that overlap to be nearly free in the third. Only the first and last
were committed. In a cluster, where the caches are shared, the table's functions took 92 ns with shapes,
and their faults 32 more. The last design took about 55.

Shapes left the table too. A library hash map took 22 ns for them, and a small cache in front of it is lost in the noise.

## The rest

- Reading back writes each event straight into the chain's form, where it used to fill words and then copy them.
- Words are sorted into addresses and numbers with no branch, and each kind is then stored in its own loop.
- A rule whose data is all scalars checks padding by mask, so pools' events no longer take the general walk.
- A header is hashed three times, not four, and its Merkle leaf once, not twice.

The files are the same byte for byte. Sealing alone, median ns an event, before (6a262d8) and after:

| Shape | Before | After |
|---|---|---|
| The full chain's population | 359 | 333 |
| 20,000 accounts, where a hash table fits the cache | 324, 323 | 307, 305 |
| Blocks of 20,000 events | 366 | 325 |
| Nine events in ten with dynamic data | 615 | 595 |
| Two events a block | 1,576 | 1,367 |

In three nodes the backfill threads went from 640 to 537 ns an event, one profile each. Other work on the machine moves that figure
by more: a later profile gave 672. [against-0.1.0.md](against-0.1.0.md) has the runs on an idle machine.

## Compiler settings

Sealing alone, two runs each. Times are for building that example on the busy machine.

| | ns an event | Build, s |
|---|---|---|
| As shipped | 339, 332 | 62 |
| One codegen unit | 331, 335 | 73 |
| Thin LTO | 341, 333 | 59 |
| Fat LTO with one unit | 334, 335 | 126 |
| `target-cpu=x86-64-v3` | 321, 319 | 70 |

The hot loops are inlined within their crate already, so none of the first three gains anything. The last gains 4% of sealing, but a binary would crash on an
older processor, and `cargo install --git` would not read the setting. The profile is unchanged. Huge pages stay off as well: on the busy machine they
cost 41.8 and 48.9 CPU-seconds against 34.3 and 40.2.

## What is left

- Storing three copies over TLS takes about 330 ns an event, half of it in the kernel.
- A nearly empty block costs a cluster about 9 µs and 375 bytes (3M blocks with 6M events, before the change to headers). SHA-256 has
  1 µs of that and the checkpoints' signatures about as much, and copying its bytes about 3. A record could drop `hash` and
  `parent_hash`, but that is a new format for a sixth of the bytes of blocks that hold few of a chain's events.
