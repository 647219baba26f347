# Decoded tables: stored or derived

## The problem

A decoded table can be written at ingest, or built from raw columns at each query with only each event's outcome
stored. The prototype found derived tables 1.5 times faster to ingest and 40% smaller, but three times slower to scan.

## The measurement

The stored side is `examples/stored_tables.rs` in 8d912c3. It writes every decoded table of one 500,000-event segment
with the Arrow writer (delta-coded positions, no dictionaries, no transaction hashes), and reads the positions back as an
anti-join would have to. It leaves out building the columns, which flatters it. Figures are CPU time and bytes for each
raw event, three runs each, on a heavily loaded machine.

| | Stored, zstd 1 | Stored, LZ4 | Derived |
|---|---|---|---|
| Extra bytes | 41.0 | 49.3 | 1.5 |
| Extra ingest | 430 to 480 ns | 250 to 350 ns | about 75 ns, with decoding, the anti-join and the transfers for the index |
| Scan of `transfers` without `tx_hash` | 28 to 34 ns | 17 to 23 ns | 59 to 99 ns |

## The choice

Derived. Storing would nearly double both the bytes and the cost of sealing, and pass the aim of 70 bytes by itself.
Full scans are three times slower, as the prototype said: we had expected our own format to close that gap, and it did
not, since every address is a cache miss in the dictionary. But holdings come from the index, and an analyst's scan nearly always names a
token, a wallet or a span. There the raw dictionaries win: one token's transfers take 2 ns a raw event.

Two things came free. A new decoder version writes 1.5 bytes an event, not 41. And since a later version never changes a
decoded row, a table of an old version is read with a newer version's outcomes; only `undecoded` has to decode again.
