# Damaged input, and a second reading of the vector code

Before 0.3.0, the readers of its new formats were given changed, shortened and oversized input by someone who had not written them. An error passes. A panic, a hang,
a huge allocation or other content without an error does not. No wrong answer was found. Two inputs that any user can send could take a node's memory, and both were
found by reading, not by random input.

## What was found

**A small workbook could fill the memory.** The limit of 512 MiB unpacked assumed that the reader's memory is in proportion to the XML. calamine copies a font's name and a number's
format into each style, and a path into each sheet. A name of 200,000 bytes and 5,000 styles make 1 GB of copies from 355 KB of XML, and that workbook was read without complaint.
The older test changed bytes of the archive, so its checksums stopped each case before any XML was read.

| Option | Verdict |
|---|---|
| A lower limit on the parts that are not sheets | The growth is quadratic, and real styles take megabytes |
| Counting `<xf` in the bytes | Misses prefixes, and says nothing of the texts' lengths |
| Reading no styles | A date would pass for an amount |
| **Counting definitions and the longest copied text, in the pass that checks the checksums** | Chosen. It parses the XML once more, with calamine's own parser. Excel's 65,490 styles pass. |

**A cursor could ask for any number of rows.** Its check is against typing mistakes, and is no signature. A page of unexplained events reads the rows that it skips, so a
made-up count would have held those of 1,024 segments. Earlier pages can have given only the first block's events, and a larger count is now refused. Movements were safe: their page is cut by its limit.

## What held

| Reader | What was added | Cases |
|---|---|---|
| Segments: records, events, outcomes, directory | One to three changes to a segment with bit-packed columns, events of over 32 words and a table of an ABI. The older tests' segment had four events. | 120,000, and 1,000 in each test run |
| The holdings index | Changed sections, with and without a table, through cutting, selecting, joining and summing | 200,000, and 5,000 |
| The query log's pieces | Every cut, and three changes at every byte | All |
| A mirror's file | Every cut, and two changes at every byte | All |
| A workbook's XML | Nine odd numbers at every digit, and a cut at every tag, under right checksums | All |
| The locator's shards, the packed codec, a cursor's text | Nothing: their tests did this already | |

## What rests on a checksum alone

- The ledger's decoder aborts on a changed length, because `imbl`'s maps reserve what they are told and postcard does not cap that for maps. It asked for 7 PB. Snapshots and mirrors'
  files are checked against a BLAKE3 hash first, and backups are JSON, so it was left, with a comment.
- A changed amount in a section, or a changed text in a piece of the query log, reads as another. Sums of counts near 2^63 would panic. The store's hashes stop all three.

## What is still weak

- A query log's spool has no checksum, so a flipped bit in a line that is not collected yet can change an entry.
- calamine takes a shared string's number that is not a number for 0, and so gives the first string. Only a faulty writer makes such a file.
- Up to 256 sheets may name one large part, which is then searched for a header 256 times. That costs minutes of one thread, and no memory.

These three, the sums and the cursor's cost are from reading the code, and were not run.

## One seed, two traces

Ingest's simulation had begun to give two traces for one seed, in 7 of 8 runs of its test. Our first guess was a cache that the second run finds warm, but fresh processes differed too, a moment after a
checkpoint had settled. The new audit of the lists of emitters gave its work to real threads, whose ends raced with the simulated tasks. Work on less than 32 KiB now stays on the calling thread, as it does for
questions, and 12 of 12 runs agree. Passing it through ingest's own `Cpu` would hold at any size, but each of its many small jobs would wait behind a compaction.

## The vector code

`fearless_simd` compiles a function for SSE2, SSE4.2, AVX2 and AVX-512 and picks one at run time, so a test covers only its own processor's. The hashes were compared at three of
these with single chunks, the trimming of words at two, and the classing of addresses at one. Each is now compared with a plain form at every level that the processor has: the hashes with the library's,
for chunks of every length, counters of every width and parents.

The loops that split and rebuild events, the packed codec and the restoring of sparse words pick their level themselves. For those, the tests of `corvid` and `segment` were run under
`qemu-x86_64` as `qemu64`, `Nehalem` and `Haswell`, without the slow ones on damage and on outside readers. All 65 passed on each. NEON was not run.

| Code | Does it stand on a library, and only once? |
|---|---|
| Sealing and the packed codec | Yes. The formats are ours, the vectors are the library's, there is no unsafe code, and both trim words through `corvid::word`. Every segment is read back and hashed before it is committed. |
| `corvid::Hashes` | **No.** It is a second BLAKE3, compression and tree, in 230 lines. It follows the specification, and the library's stable interface cannot hash several messages at once. A fault would refuse good blocks and not pass bad ones, since the hashes to match come from the chain. It [gains](sealing-in-short-loops.md) about 9% of sealing on usual blocks and 40% on thin ones, together with the trimming of words. It should go when the library can do this. |
| TLS records of our own | **No**, and they were [removed](copy-cost.md). The reading found no fault in their nonces, limits or handshake. |
