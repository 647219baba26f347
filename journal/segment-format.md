# The segment format

*Replaced: [pages-that-stand-alone](pages-that-stand-alone.md) gives each page its own dictionaries.*

## The problem

Sealing is the largest cost of an event, and every stored byte is then hashed, encrypted, sent twice and synced three
times. An early prototype put sealing at 620 ns an event, half of it in the Parquet writer and zstd, for 59 bytes.

All figures are CPU time for each raw event, from `examples/costs.rs`: 500,000 simulated events, 244 to a block, with
the full chain's 200M accounts and 1M contracts. The 32-core machine had a load of 40 to 200 from compilers throughout, so
times are inflated and vary: one BLAKE3 pass over the bodies took 57 to 70 ns, where the prototype saw 47. Old and new
were run side by side where it mattered. Sizes are exact.

## Options

**A. Plain Parquet** (acaf461): a row for each event, the Arrow writer, zstd 1. It was written to be simple, and is slower
than the prototype, partly because it reads whole files and sorts the transfers' addresses with no dictionary.

**B. Our own pages in a Parquet file** (473e33c): a row for each block with lists. Addresses are IDs in one sorted
dictionary for the segment, other words lose their padding, an event's layout is one dictionary ID, a transaction's hash
is stored once, and nothing is compressed.

| | A (median) | B (best of 21) |
|---|---|---|
| Seal, with read-back, decoding, anti-join and transfers | 1,670 to 1,940 ns | 375 ns (median 420 to 590) |
| Bytes, all three files | 58.8 | 49.3; 45.2 with 3.3M accounts and 20,000 contracts |
| Scan of `transfers`, all columns | 360 to 560 ns | 58 ns |
| Scan of one token's transfers | 440 to 550 ns | 2.2 ns |
| One wallet's transfers in the segment | 260 ms | 2.4 ms; 0.12 ms if it is absent |
| One block's record, warm | 2.8 ms | 0.002 ms |

A's figures were taken before the simulator last changed how it draws accounts. B stays. It missed its aims of 300 ns, 45
bytes and 40 ns for a scan, at least on this loaded machine.

Two ways between them were considered and not built. The library's low-level column writers want a reference-counted
object for each fixed-width value and hash it again for their own dictionary, which is the work that B avoids. Opaque
blobs inside Parquet would have been less code than B, but Parquet in name only. In B, pyarrow and DuckDB read all three
files, with real addresses and hashes (they agreed on the first 300 rows, which is all we compared), and a test rebuilds
every block with the library's reader by the documented rules.
The price is about 600 lines of container, and that an outside tool sees lists, not events.

## Where the bytes are

By column, before the fix below (49.8 in the events file): address dictionary 17.5, transaction hashes 10.2, trimmed
words 8.3, address IDs 4.7, contract dictionary 3.3, contract IDs 2.2, word forms 1.6, shapes 1.2, positions 0.7. zstd 1 on
every data page would save 2.0 of those and 0.5 of the outcomes' 1.5, mostly in forms, shapes and positions. It saves
nothing on hashes or IDs. That was not worth another pass in each direction and the loss of reading pages in place.

## Sizes of segments and pages

Best runs, also before the fix below.

| Events in a segment | Seal | Bytes | `transfers` scan |
|---|---|---|---|
| 4,000 (one tip block) | 368 ns | 61.5 | 53 ns |
| 125,000 | 411 ns | 52.8 | 57 ns |
| 500,000 | 453 ns | 52.6 | 60 ns |
| 2,000,000 | 483 ns | 52.2 | 74 ns |

We expected a larger dictionary to save several bytes. It saves almost none: with Zipf 0.7 over 200M accounts, what a
larger segment shares is spent on longer IDs. So 500,000 is chosen for the catalogue's size and a worker's memory, and
could be halved at no cost here.

Pages of 2,048, 8,192 and 32,768 events gave a `transfers` scan of 68, 60 and 58 ns, and one block's events in 0.4, 0.4
and 0.7 ns for each event of the segment. 8,192 stays.

Nearly empty blocks cost about 3.7 µs and 410 bytes each, at two events to a block.

## Wrong guesses

- **The first two words were taken for `topic1` and `topic2`** even in an event with one topic, so a pool's reserves went
  into the address dictionary: 124,000 of its 439,000 entries. Every test passed, since nothing was lost. It showed as 3%
  of `memcmp` under the dictionary's sort, which random addresses should never reach. The fix saved 3.4 bytes an event.
- **Branch mispredictions were thought to dominate unpacking.** Listing where each word goes and filling them in long
  loops, with inlined key comparisons, moved the best seal only from 435 to 414 ns.
- **Then cache misses were.** But one tip block, which fits the cache, still costs 368 ns. The cost is spread out: the
  dictionaries about a fifth, unpacking about a fifth, the hash a tenth, and no other part more.
- One codegen unit gave 2%, and no overflow checks 5% more (479, 470, 448 ns). The checks stay.

After the last tuning (unpacking IDs eight at a time, and one pass over the dictionary for large sets of wallets), the
best runs were 356 ns to seal and 48 ns to scan `transfers`, with the hash at 53 ns.

Reading back could compare the rebuilt body with the verified one instead of hashing it, and save a tenth. We keep the
hash: it also catches memory that went bad after verification. It is the first hash that can go, so `seal` takes
unverified blocks too.

## Fuzzing the readers

We ran libFuzzer with overflow checks and debug assertions on, and no sanitizer, since the crate has no unsafe code. It
found nothing, so the targets are not in the repository; `tests/segment/damage.rs` changes each byte of each file.

| Input | What had to hold | CPU minutes | Runs | Edges |
|---|---|---|---|---|
| One of a three-block segment's files, records included, up to 2 KB | No panic, hang or allocation over 256 MB in any scan, look-up, scrub or redecode. A file that passes the scrub gives the same blocks, and no other events in a scan. | 45 | 1.43M | 8,062 |
| Events of any shape, with dynamic ABI types | They seal and come back. Each is in one table, and filters agree with a plain count. | 24 | 257,000 | 7,660 |

Its one report was the target's own fault, which forgot `nft_transfers`. Files this small have one page and one piece of
each dictionary, so the paths for several are covered only by the ordinary tests.

Reading found what it could not: a scan joined batches until they had 1,024 rows, however large, so a run of 3 MB events
would have passed Arrow's limit of 2 GiB and been reported as damage.

## Libraries for ABI names and types

`convert_case` splits names into words. With our boundaries it agreed with the loop that it replaced on all 335,923 strings
of up to seven characters from `aB1_é` and a combining accent. `heck` would not do: it sees no new word in `A1B`.

Types are still parsed by our own code. alloy's grammar is not the one that registered ABIs were checked with: it takes any
`A.B` for `uint8`, and drops the names of a tuple's members when it resolves a type. Mapping its types to ours would be as
long as the parser.

## Against Parquet's texts

We read the writer beside parquet-format's `Encodings.md`, its rules for files, pages and lists, and the page, chunk and
row group structures of `parquet.thrift`, and beside the page and footer writers of the `parquet` crate, 59.3.3.

| Rule | Here |
|---|---|
| A page's size is an `i32`, and the crate refuses more | The writer would have panicked. A worker's segment is at most about 544 MiB (twice 144 MiB and one block of 256 MiB), but merges add to that and sealing relied on its callers. It now refuses over 1.5 GiB. |
| A page's count of values is an `i32`, which the crate casts unchecked. A run has 1 to 2^31 - 1 values. | The same limit keeps both under 2^31, and no empty run is written. |
| The crate reads at most 32,768 row groups | A records file has one for 192 blocks, so 86 for a range of 16,384. |
| IDs have at most 32 bits, and the one dictionary page comes first | Both hold. |
| The file's layout has the footer right after the last chunk | Our directory lies between them. Readers go by offsets, and three read it. |

Reading back proved the events but not the order of the dictionaries or their fences, so a faulty sort could have hidden a
wallet from searches while every hash agreed. The audit now checks both. Alone, on 440,000 sorted addresses, the comparison
took 1.9 ms, and 0.45 ms when it tried the first eight bytes as a number: about 1 ns an event. The audit still does not
check that each word that counts as an address is stored as one, on which a search relies too.
