# Indexing Ethereum

**The problem.** LedgerProof read only its own simulator. Ethereum differs from Corvid in three ways that touch the proof. A header commits to
receipts by a trie's root, and has no counts. Receipts hold no transaction hashes. Nothing signs an execution header.

The choices below were made by reasoning, and no alternative was timed. Only [the whole](#speed) was, afterwards.

## The seam

| Option | Why or why not |
|---|---|
| Make a Corvid header for each Ethereum block | The stored count would be compared with our own count |
| Make `corvid::Header` an enum | The simulator, the wire format and every fixture would unwrap it |
| Make ingest and segments generic over the chain | Everything compiles twice, for a choice that is made once |
| **A crate `chain`, whose header holds either chain's own** | Corvid's types are unchanged, and convert into it |

Events keep Corvid's layout of a body, so decoding, the anti-join, SQL and holdings needed no second form. Sealing unpacks each stored Ethereum
block a second time to recompute its receipts root. That keeps Corvid's read-back loop as it was.

## Transactions' hashes

The transactions root covers whole transactions, so their hashes alone cannot be checked against it. Storing the transactions would take about
240 bytes for each log on mainnet, several times a whole stored event. So the root is checked once, at the fetch. From then on the BLAKE3 of the
body vouches for the hashes, and the ledger's summary pins it beside the receipts root. An event's proof calls the transaction's hash attested.

## Finality

A signer signs every 64th block once more than half of its endpoints call it finalized, so the ledger checks checkpoints as it does for Corvid.

It could remember what it has signed, and refuse to sign anything else. It keeps only its key instead. If a signed block changes it signs the new
one too, and the two signatures are the existing proof of a dispute. A signer that refused would leave holders of certificates with no evidence.

A certificate should say how many endpoints were trusted. A number in the cluster's configuration could be wrong, and asking the signer at each
issue would make certificates depend on it being up. So the quorum is fixed with the key, the signer signs it, and the ledger keeps that rule.

## Time

Corvid's times rise strictly, and three places relied on that: a bound given as a time, SQL's limit on time columns, and a certificate's cut-off.
With blocks that share a second, each would have called W's own second complete. On Ethereum a time now counts only once a later block is certified.
Ethereum's format also does not keep a development node's time from falling, so sealing and W stop there.

## Providers

Limits are learnt and not configured: failed batches are halved, and refusals for the rate space the calls. The first version halved after any one
failure, so one dropped connection would have meant a minute of small batches. It now takes two failures in a row, or three for the rate.
An endpoint's message may repeat the key in its URL, so only an error's code is shown.

## Hashing and proofs

alloy's trie builder hashes one node at a time, and a block has thousands of short inputs: each address, topic and node. So the trie is built a
level at a time and hashed in vector lanes. The roots of 13 mainnet blocks agree. The gain has not been measured.

A native balance is read from the leaf of its proof, and the reply's own `balance` is ignored. A proof that stops short shows nothing, and is not taken for an absent account.

## Speed

`harness backfill --profile ethereum.toml --events 10000000 --seed N` ran on a release build, with `ethereum = true` as the whole profile. That is a
generated chain of 41,024 blocks, read over plain HTTP on loopback by three nodes, with a folder as the archive. The CPU time is that of the nodes and
the signer, through the last rollup and upload, and leaves the endpoint out. Every answer was right.

| Seed | CPU-seconds | Certified events per CPU-second | Bytes per event per copy |
|---|---|---|---|
| 7101 | 85.1 | 117,481 | 47.3 |
| 7102 | 75.6 | 132,223 | 47.1 |
| 7103 | 79.6 | 125,549 | 47.2 |

The requirement was 50,000 and the aim 100,000. All processes shared four cores of a machine whose load average was 400 to 540, so the wall times, 55 to 81 s, say little.
TLS, gzip and mainnet's own transactions were not measured.

cryo 0.3.2's Python package wrote 1,095,377 logs, those of 4,000 blocks of seed 7101, to Parquet from the same simulator. With 1, 8 and 32 blocks to a request it did
114,000, 102,000 and 116,000 logs per CPU-second, in one run each. A first run on half of those blocks did 129,000. So the two cost about the same. cryo reads only logs,
checks nothing and writes one copy.

## An independent test

A model that wrote none of this put a lying proxy before anvil. W did not move for logs that were altered, moved or reordered, for missing receipts, or for
altered transactions or times. False transaction hashes and indexes in replies were ignored. A whole false chain, sound in itself, reached only provisional answers.
Five false proofs of a balance were refused. A log of 1 MiB, 70,000 logs in one transaction and a first block of 1970 were certified.
A cluster restored from its archive alone gave the same certificate, byte for byte, while its endpoint refused every call.

It found that [a resumed demo trusted the wrong endpoints](bugs/resumed-demo-trusts-its-endpoints.md), which certified a false amount, that
[a slip in a node's file logged its keys](bugs/slip-in-sources-logs-the-key.md), and that [the demo did not wait for anvil](bugs/demo-starts-before-anvil.md).

One find is open. If a development node sets its clock back, W stops, but answers by time still leave out the later blocks that fall before the cut-off.

## What failed

- **No Ethereum segment could be sealed at first.** The writer read its records file back as the wrong kind. Every Corvid test passed, and the first run against
  anvil stalled at block 0 with that reason. The recorded blocks now pass through sealing in a test.
- **anvil 1.7.1 puts a blob transaction's sidecar under the transactions root.** A test with one never got a W. The root of the raw transaction, with its
  blobs, matched the header. If the plain root fails and blobs were served, that form is now tried. The root still decides.
- **The first run of the fault scenario failed on the harness's own mistake.** It looked for a gap's `reason`, where the reply has a `note`, and so never saw a withheld block
  listed. With that name mended, the same program and seed passed: 17 faults, 1,105 answers right and none wrong.
