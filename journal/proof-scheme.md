# What to prove, and with which accumulator

**Problem.** A regulator holds one file and two public keys. The file should tie a report to the chain, and to one
history that the cluster cannot later rewrite. That history is built out of order by 400 workers, has 45 million
blocks, and must get a new root at every checkpoint without reading a row.

## The survey

These were read about before anything was built. Only the chosen scheme was implemented, so the rest are judged on their
own descriptions.

| Scheme | What it commits to | Why not |
|---|---|---|
| The Graph's proof of indexing | A running digest of an indexer's writes | It covers output. Two indexers that lost the same event agree, and two that disagree learn nothing about which is right. Its known divergences came from a log index, undeclared fields and a bug in the feed. |
| A hash chain over ingest records | Each record and the one before | A worker would need its predecessor's result. The blocks' parent hashes already form that chain, and a proof along it is as long as the distance. |
| XOR or sum of event hashes | The set of events, in any order | An event counted twice vanishes from an XOR, and both can be forged. |
| LtHash, MuHash | The same, soundly | They prove no membership and locate no gap. LtHash ran at 1.8M events a second, against 22M to 40M for one BLAKE3 pass over a block. |
| A Merkle mountain range | Perfect trees, whose peaks are then combined | The same structure as RFC 6962, but libraries combine the peaks differently, so there is no one outside answer to test against. |
| Ethereum's era1 accumulator | Block hashes, in epochs of 8,192 | It is for history that has stopped growing. Its idea of leaves with only chain facts was kept. |
| A log index in the header (EIP-7745), vChain | An index that can prove a search complete | This would prove that nothing was omitted, but the chain has to provide it. |
| Proof of SQL | A query's result | Its makers' figures reach 10 million rows. Extrapolated, one query over 11 billion is about three GPU-hours. |
| Amp, veemon | Extracted data, against the headers' commitments | The closest precedents, and what ingest does. They cover extraction, and give a reader no signed history. |
| **RFC 6962, with compact ranges** | An ordered list | Chosen |

## Why RFC 6962 over headers

- **The leaf count fixes the tree's shape.** A worker can hash its range without knowing who has the neighbours. It
  commits the few perfect subtrees that cover the range, and the ledger joins two such lists in O(log n).
- **A leaf is the 160-byte header and nothing else.** The header already commits to counts and content. With no worker,
  epoch, file or border in it, all clusters reach one root. A property test cuts 600 blocks in two random ways and gets
  the same root and proofs; another test gets the same certificate, but for key and signature, from two real clusters.
- **Others have implemented it.** Our roots and proofs equal `ct-merkle`'s byte for byte, for every leaf of every tree
  up to 40 leaves and for random larger ones, and the checks pass the 196 vectors of transparency-dev/merkle.

The price is that anyone with the headers can compute this root. It names a history, and does not show that the events
are held. That rests on reading back what was stored, and on the scrubber.

More importantly, no inclusion proof shows that a report left nothing out. One option was to put every contributing
transfer in the certificate. That would prove that the listed ones happened, which nobody doubts, at the cost of a
block's body for each. So a certificate says that its rows are only attested, and `verify --replay` reads the whole
chain.

## Proofs without tiles

Transparency logs store the tree's hashes as tiles of 256, which here would be 1.45 GB more to replicate and repair, and
would force ranges to align to 256 blocks. But a proof's nodes all hang off two paths: to the proved leaf, and to the
last leaf. A segment that holds neither is covered by the compact range that the ledger already keeps. So a proof reads
the record pages at its edges, three at most, and there are no tiles.

`cargo run --release -p evidence --example proof_speed` builds 45M blocks in 21,974 segments, and times a root, an
inclusion proof and a consistency proof together, with the pages in memory. These are wall times from three runs, on a
32-core machine that was overloaded.

| Way | Median | Worst |
|---|---|---|
| Hash all headers again (one pass, which also makes and links them) | 34 to 36 s | |
| Compact ranges and edge pages | 42 to 47 ms | 91 ms |
| The same, remembering subtrees of 16,384 blocks or more | 1.4 to 1.6 ms | 7 ms |

The second row would do today, but it grows with history. The remembered subtrees are about 5,500 hashes, and never need
forgetting, because certified blocks never change. A node pays the second row once after it starts.

An event's proof carries its block's whole body, as [the header has one flat hash](header-commitments.md). For a block
at the end of a 5M-event history that was a 2.3 MB file, made in 0.27 s by an unoptimised node. Such proofs are rare,
and in return ingest hashes at an eighth of the cost.

## One signature over canonical JSON

The first plan had the log's head signed on its own, as C2SP checkpoints are, and the report signed again. One signature
over the whole file says the same, and lets certificates, event proofs and links share a format and a verifier. It gives
up C2SP witnesses, which would be the way to catch a cluster that shows different logs to readers who never meet.

Signing the file's bytes would be simpler still, but a file that has been through `jq` or an editor would fail. So the
signature covers the RFC 8785 form, amounts and the chain ID are strings, and numbers stop at 2^53 − 1. The row count
and the rows' hash are redundant under the signature. They are there so that the verifier can say "a row was removed"
rather than "something changed".

Derived parsers accept upper-case hex, leading zeros, `null` for an absent member and an array for an object. Rather
than guard each type, the verifier writes back what it parsed and requires the same canonical text.

The first version (72c4394) did that with two trees of `serde_json::Value`. Measuring a certificate of all funds showed
the cost, which the signing node pays too, since it verifies each file before sending it. Building the canonical text
while reading replaced it.

| `verify` on a 148 MB reconciliation, release builds | Peak memory | CPU |
|---|---|---|
| Trees of values | 1,440 to 1,460 MB | 1.9 to 4.1 s, six runs |
| Canonical text, built while reading | 620 to 640 MB | 2.4 to 3.6 s, three runs |

It saved memory and no time. Run back to back, the trees were the quicker, probably because each level of nesting
copies the text once more.

## How it was checked

- The Python verifier follows the steps in the docs, and walks a proof by the bits of an index where the Rust walks
  spans. It has the same author as the Rust, so it tests that the page is complete and exact, not that a stranger can
  follow it.
- Changing a file only ever tests the signature. So each change is also signed again with the cluster's key, which
  reaches every other check. Over 8,635 true, changed and re-signed files the two verifiers agreed, on the first run,
  and both accepted 869. A re-signed file that is accepted never differs in its bound, event or root: only in what is
  attested.
- Replay shares no code with the holdings index, not even the integer type. It agreed with a real cluster on all 1,200
  funds of a 5M-event chain. On eight cores it took 1.1 to 1.3 CPU-seconds and 90 MB for one fund, and 1.6 to 1.9
  CPU-seconds and up to 183 MB for 1,179. At the first rate, 11 billion events would take about 45 core-minutes, if the
  endpoint kept up.
- The first printed statement broke most amounts over two or three lines, which only a screenshot showed. The page is
  now landscape, and a token has a line to itself.
