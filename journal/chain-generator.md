# Generating any block without the ones before it

**Problem.** The full chain is 11 billion events, about 2 TB, so no block can be stored or depend on replayed balances.
Yet no balance may go negative, and the data must be as hard to compress and index as real logs.

## Transfers as flows

Each transfer is a hop of a flow that began with a mint: its sender is the previous hop's recipient, and it moves no
more than that hop did. That only works if the previous hop was really emitted, and earlier. So:

- The number of events before any block is known in constant time: a table per 64 blocks in history, and at the tip
  pairs of blocks that mirror each other about the mean. `history_events` is met exactly as a side effect.
- A block's transfers are therefore a known range of numbers, and selection sampling places exactly those among its
  events. Drawing each event's kind independently would skip hops.
- A transfer's number gives its lane and round, and those give its flow and hop. Lanes come in four paces, from one
  lane (a routed trade within a transaction) to 1/256 of history's transfers (a long rest).

Amounts near 2^256 get a token for that flow alone, since two of them in one account would overflow it. A test replays
three profiles with checked 256-bit arithmetic.

## Which accounts hold which tokens

The first rule let the 256 busiest accounts hold any token and halved the choice with each doubling of rank, so quiet
accounts held about one token for each power of two of token rank. It looked right account by account. The holdings
work then reported that an ordinary fund held about 2,000 tokens at 100M events, which no real fund does: funds own
busy accounts, and those were the unlimited ones.

Now every account but the hot ones has at most four tokens for each power of two. Over 667,000 events the busiest of
them went from 164 tokens to 40. The worry was that this would flatten the Zipf curve, because a tail token's busy draws
are spread over a wider run of ranks. It moved from 0.688 to 0.686. Hot accounts still touch nearly every token, so a
fund that owns one is a giant by tokens too.

## Likeness

The last 200 blocks of the default history, from `tests/chain.rs`:

| Measure | Target | Got |
|---|---|---|
| ERC-20 transfers | 45% | 45.0% |
| Silent transactions | 30% | 29.9% |
| Events an emitting transaction | 3 to 4 | 3.3 |
| Amounts over 64 bits | 25% | 22% |
| Zipf exponent: tokens, accounts | 1.0, 0.7 | 0.99, 0.69 |
| zstd Parquet, bytes an event | 45 to 70 | 48.9 |

Parquet is near the easy end of the range. Size figures measured on this chain should be read with that in mind.

## Speed, at first

The aim was 100 ns an event, generated and hashed. It takes 178 to 252 on one core of a busy machine, and 284 with all
cores at work. BLAKE3 is 57 of that. The guess was that copying 20-byte addresses into words would stall the store
buffer; the profile shows a few percent there, and otherwise no hot spot. Drawing an account, a chain of dependent
multiplications, is the largest single part after hashing. It was left, as generation alone still outruns a 1,000 ns
indexer about four times.

All 45M blocks with 1% of the events took 105 CPU-seconds, and 16.6 s on 16 threads. By extrapolation the full pass is
about 3,200 CPU-seconds, or three and a half minutes on 16 cores.

## Serving, at first

Single runs on the same busy machine, over loopback, with the system allocator:

| Load | Result |
|---|---|
| One stream of all 15M events | 5.4 s and 8.3 CPU-seconds plain; 5.3 s and 14.4 with zstd |
| 60 zstd streams at once | The tip answered in 0.6 to 3 ms, and memory peaked at 382 MB |
| cryo 0.3.2 reading 1,874,758 logs | Corvid used 3.1 CPU-seconds and cryo 15.3 |

So an event served plain costs about 550 ns, more than twice its generation, and one served with zstd about
960 ns. That is short of outrunning the indexer several times over: a large run needs about as many source cores as
worker cores. `eth_getLogs` costs 1,600 ns a log, and in its profile the kernel's page faults for each fresh reply buffer come
before any of our code. `logsBloom` is all ones, which the format allows, to spare a Keccak hash per address and topic.

## Making it cheaper without changing a byte

With the source and three nodes on four cores, the source was a large share of a backfill. The full chain's table had
been computed by then, so the golden hashes had to stay.

A profile of plain serving gave about 40% to drawing events, 18% to hashing, 12% to `memmove`, and most of the rest
to the kernel. What was done about each, in ns an event on one core, best of several passes over 1,000 dense blocks:

| Step | Generating | Kept |
|---|---|---|
| Fixed-size copies, and fingerprints read from the finished body | 172 | Yes |
| Headers saved by the first pass, so that serving hashes nothing | 92 to 99 | Yes |
| Accounts returned as padded words, not 20 bytes | No change | Replaced by the next |
| Accounts kept as their 8-byte seed until they are written | 85 | Yes |
| Forcing `body::put_event` inline | 84 | No |
| The same with no overflow checks and one codegen unit | 84 | No |

The annotated profile put 43% of the main loop on two loads of a freshly stored address. The first fix only moved that
stall into a closure that was not inlined. Removing it gained 7 ns, far less than the samples suggested.

Saving headers is what a real node does, and none of it is the indexer's work. The file is unsynced and has no checksum
of its own: each 64 headers are hashed up to their checkpoint when read, and are computed again if they fail. At 160
bytes a block it would be 7.2 GB for the full chain, on every replica, so histories over 2^22 blocks go without.

A chunk used to be generated on one thread, copied on another and sent from a third, four chunks ahead. Now one job
generates and encodes it, and plain bodies go to the socket uncopied, which took `memmove` from 17% to 3%. The price is
that one zstd stream no longer uses several cores. A worker opens three.

### Compression level

A byte moved between machines costs about 10 ns, so the total is both ends' time plus 10 ns a byte. On 1.2 MB chunks:

| Codec | Bytes | Compress | Open | Total |
|---|---|---|---|---|
| zstd 3 | 54.7 | 456 | 80 | 1,082 |
| zstd 1, as before | 57.1 | 313 | 75 | 959 |
| **zstd -1** | 58.2 | 254 | 77 | 913 |
| zstd -3 | 60.0 | 214 | 76 | 889 |
| zstd -7 | 67.3 | 196 | 74 | 943 |
| lz4 | 70.3 | 227 | 86 | 1,016 |

Entropy-coding literals gains 2%, as they are hashes and amounts. Levels -1 and -3 tied at 946 on the 450 kB chunks that
are really sent, so the smaller stream won. Changing the hash table's size or the least match gained under 3%.

### Result

The server process, user and system time, in ns an event: 30M events in 8 streams, three alternating runs at a load
average near 100. The machine's noise is why these exceed the table above.

| | Plain | zstd |
|---|---|---|
| Before | 427, 380, 389 | 681, 607, 643 |
| After, with saved headers | 303, 250, 298 | 461, 455, 500 |
| After, without them, as for the full chain | 357, 345, 372 | 575, 559, 609 |

The 550 and 960 above were taken with the system allocator, which the shipped binary does not use. About 100 ns of the
plain cost is the kernel's, and about 250 of the zstd cost is zstd's. On four cores shared with three nodes, a backfill
of 15M events went from 5.21, 5.15 and 5.35 s to 4.59, 4.67 and 4.86 s. The nodes then needed 830 ns an event, so the
source outruns them about three times plain, and under twice with zstd: still short of the aim between machines.
[packed-codec.md](packed-codec.md) replaces zstd.

`ledgerproof demo` served its first block after 0.3 to 0.4 s on two cores, before and after, so that was left alone.

## Forks and time

The clock alone sets the head, and a checkpoint is published 30 blocks below it. A fork dooms the next d blocks and not
the last d, so it cannot reach a checkpoint even if one is published while it runs. Replicas therefore need no
agreement beyond a start time.

Block times come from the profile and not the clock, so moving the start time changes no byte. That is what lets a
chain that stood idle for a month resume at once, where catching up would mean hashing 5 billion events.
