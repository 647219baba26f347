# A codec for ABI words

## The problem

In the first runs of the full chain, Corvid needed one core for every two or three that ingest, and machines were scarce.
Serving an event took about 570 ns, of which zstd had 260, generating it 85 and hashing it 80. A byte between machines costs
about 10 ns, so sending the 197 plain bytes was no way out, and the chain's bytes could not change.

## Options

`cargo run --release -p corvid-sim --example measure`, with the full chain's 200M accounts and chunks of 2,600 events, on one
core of a busy Zen 4 machine:

| Codec | Bytes an event | Source, ns | Client, ns |
|---|---|---|---|
| None | 196.8 | 19 | 18 |
| LZ4 | 71.5 | 208 | 79 |
| zstd -1 | 59.5 | 262 | 76 |
| **Packed** | 52.4 | 71 | 50 |

A general compressor looks for a match at every byte, but in these bodies only whole 32-byte words repeat. The packed codec
makes one look-up for each word, trims the padding of those that are new, and leaves out the positions, which the counts imply.
It opens to the same row-wise bytes, so the source still does none of the indexer's work: we did not consider sending
columns or dictionaries that sealing could keep.

The request was at first zstd's with `?packed` after it, which a 0.1.0 endpoint ignored. Nothing asked for LZ4 or zstd any more, so they
and that name were deleted. Each chunk names its codec, so neither side negotiates. A block that a fault has bent out of shape cannot be packed, and its chunk goes plain.

### Inside it

On chunks of 5,000 events:

| | Bytes | Packing, ns |
|---|---|---|
| A ring of 32,768 words, or of 16,384 | 50.5 | 72 |
| **8,192 words**, which take 256 KiB | 51.1 | 72 |
| The same, branching on whether a word is known | 51.1 | 79 |

The first draft took 86 ns. Its dearest instruction loaded a contract's word that had just been stored in two pieces, which
stalls the processor; building the word in registers removed that. Unpacking had a like stall. **Three rewrites to remove it
changed nothing**: each stayed at about 50 ns, and the samples moved to the load from the ring.

Chunks four times as large saved 0.7 bytes an event, since the ring is the limit, and no time that we could show.

### Opening a chunk

At first a whole chunk was opened at once (6a262d8). Since 5c8d6d3 each block is opened when it is wanted, into the buffer of
the one before. In `examples/pipeline.rs`, fetching and encoding went from 308, 311, 266 and 318 ns to 284, 255, 244 and 290.

That also closed a hole that we were not looking for. The old decoder opened every chunk of one socket read before it gave
any frame, so a few hundred kilobytes of zstd from a hostile source could have stood for gigabytes.

For plain chunks we tried keeping blocks in the buffers that the socket filled. The time in `memmove` went only from 73 and 70 ns
to 66 and 69, and the code was dropped uncommitted. We suppose that most blocks straddle two reads. On loopback, plain and packed now
cost the worker the same within the noise, so plain stays the default there.

## Result

The server process with its system time, serving 32M events in 8 streams from a state folder that 0.1.0 made, without
`headers.bin`, as for the full chain. The runs alternate.

| | ns an event | Bytes |
|---|---|---|
| 0.1.0, zstd | 566, 579, 561 | 59.8 |
| 5c8d6d3, packed | 329, 418, 342 | 53.1 |

The nodes take about 850 ns an event on that machine, so the source outruns them 2.5 times, up from 1.5. **The aim of several
times is still not met.** Generating, hashing and packing now cost about the same. Hashing could go if every replica had the 7.2 GB
of saved headers. Leaving the hashes off the wire would only move that work to the workers.
