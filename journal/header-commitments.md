# What a header commits to

*Partly reversed: [packed-codec](packed-codec.md) replaced zstd and LZ4. The commitments stand.*

**Problem.** A gap must be named by block, transaction and event index, and the source is not trusted. Whatever proves
a block whole is paid for on each of 11 billion events, by an indexer that has about 1,000 ns for an event in all.

## Options

`cargo run --release -p corvid-sim --example measure` builds each over the same 512 blocks of the default profile
(196 B an event). The figures are CPU time from two runs on a busy 32-core EPYC with AVX-512.

| Commitment | ns an event | Catches | Names |
|---|---|---|---|
| A total count | not measured | A missing event | The block only |
| Per-transaction counts | 2 | A missing event | Its position |
| One BLAKE3 pass over the body | 57 to 58 | Any change | The block only |
| A BLAKE3 Merkle tree over events | 469 to 479 | Any change | The position, given the leaves |
| XXH3 fingerprints | 68, only after a failure | Accidents | The position |

Counts alone pass one event dropped and another repeated, so they cannot be the proof. The tree does everything and
costs eight times the single pass: its inputs are short, so each is hashed alone, where one long input fills all 16 SIMD
lanes. It would take nearly half of the indexer's budget to serve a case that almost never happens.

## Choice

The header holds counts, the single pass and a hash of the fingerprints. A healthy block costs about 60 ns an event.
The list of fingerprints is fetched only for a block that has already failed.

What this gives up:

- A lying source can craft an altered event with the right XXH3. The block still fails its content hash and W still
  stops, but the gap then names only the block.
- There is no short proof of one event. The proof is the block's body.

A fingerprint is the XOR of a hash of the transaction's index and hash with a hash of the event's bytes. The two are
not adjacent in a body, and this form hashes the event where it lies and the transaction once. The first
`fingerprint::of_body` allocated a buffer for each event and took 247 ns; one reused buffer took it to 68.

## Compressing the stream

The same program, a block to a chunk:

| Codec | Bytes an event | Source, ns | Client, ns | Client, with 10 ns a byte moved |
|---|---|---|---|---|
| None | 196 | 15 to 17 | 11 to 12 | 1,970 |
| LZ4 | 69 | 242 to 252 | 88 to 119 | 790 |
| zstd 1 | 56 | 370 to 548 | 81 to 103 | 650 |

The last column is arithmetic, and charges the client for both ends of the network. LZ4 was included as the cheap one to
decode, and it was not: `lz4_flex` was no faster than zstd here. Between machines zstd is better for the client on
both counts; on loopback no compression is. So the client chooses for each request. Chunks are compressed on their own
and not as one stream, so that the source can compress several at once and a client can open them off its network
thread.
