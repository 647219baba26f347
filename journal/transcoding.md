# Packed blocks straight into columns, and why sealing is no faster

> [Later work](worker-costs.md) tried what is left here.

## The problem

A packed block was unpacked into a body, split into columns, and put together again to be hashed. A prototype that went straight from packed
words to columns took 191 to 237 ns an event, where the product's same stages took about 410. So the aim for [format 3](format-3.md) was to seal in
little over half the time.

**That is missed. From packed blocks, format 3 seals 7 to 20% slower than format 2 did.** What transcoding saves is spent on finding the 13.6 bytes
an event that the format saves. Those should be worth more, since three copies cost about 3.7 ns a byte, but that gain is outside sealing.

## How it was measured

`examples/costs.rs` seals 500,386 events with a million contracts, the anti-join and the extraction of keys included. Format 2's copy of it was
given the same blocks and stages. The machine had a load of 40 to 125 on 32 cores, and one binary varied by a factor of two between runs.
Running them in turn showed nothing. Running them **at the same time on one core** gave ratios that repeat, as both then meet the same neighbours.

| Round | Format 2, ns an event | Format 3 | Ratio |
|---|---|---|---|
| 1 | 262 | 303 | 1.16 |
| 2 | 466 | 516 | 1.11 |
| 3 | 361 | 420 | 1.16 |
| 4 | 262 | 296 | 1.13 |
| 5 | 340 | 378 | 1.11 |
| 6 | 265 | 301 | 1.14 |
| 7 | 365 | 392 | 1.07 |

Three earlier rounds gave 1.12, 1.14 and 1.20. Compilers were thrashing the shared cache, which hurts format 3's tables most. It was not repeated on an idle machine.

## Where the time is

Shares of one profile of each, grouped by symbol. Take them as rough.

| Stage | Format 2 | Format 3 |
|---|---|---|
| From a packed chunk to columns | 23% | 14% |
| Looking up contracts' IDs | | 8% |
| Finding addresses in earlier pages | | 4% |
| A page's own dictionaries | 4% | 4% |
| Putting addresses together again | | 3% |
| Putting bodies together | 9% | 8% |
| The content hash | 12% | 10% |
| Decoding and the anti-join | 7% | 6% |
| Keys and signs for the indexes | 10% | 9% |
| Copying and clearing memory | 9% | 10% |
| The rest: codes, records, the allocator | 26% | 24% |

So transcoding by itself saves about 8% of format 2's time. The prototype misled us in three ways. It had no anti-join, keys or records. It had no bounds
checks. And its dictionary lay in huge pages and was prefetched, for 5 ns an event, where ours takes 20 to 45: each look-up misses the cache twice.

## How a block is transcoded

The parser only finds where each word's literal stands in the chunk, so its ring holds 4-byte places and not 32-byte words. Two spare bits of a place say whether the
word is over 16 or over 20 bytes, which tells addresses from numbers without a look at them. A number's bytes are then copied as they are, since the codec and the
segment have the same forms. A plain body is made from the same places, so there is one parser.

Nothing has hashed the block at that point, and a source may give a word a longer form than it needs. The hash of the stored bytes would still match. So reading
back also refuses an address that is stored as a number, and the range is then fetched again the slow way.

## What was tried

| Change | Result |
|---|---|
| References written and read sixteen at a time | From 4.7% of sealing to 1.5% |
| That with vector sums and picks, a loop for transfers, outcomes compared by shape in one pass, and a parser that branches only on an event's length | 7 to 11% together, though the extraction grew meanwhile |
| Pages of 2,048 events, in the hope that a page's work would fit the second cache | 1 to 3% slower, and 0.07 bytes more. A single profile had suggested a fifth faster |
| A small table of the IDs that the segment's earlier pages had, in front of the ledger's | 3 to 4% slower. Dropped uncommitted |
| Finding the words of a packed block in one loop, and resolving their references in another | 2 to 4% slower. Dropped uncommitted |

Half-size pages cost almost no bytes now that pages share addresses, and would halve what a look-up reads. They would also add a bit to each of the locator's
entries and double a sum's reads. That trade was not measured.

## What is left

No function but the hash has over 8%. We would next try huge pages for the contract dictionary, and numbering a block's addresses as they are transcoded, which would
keep 340 KB a page out of the cache.
