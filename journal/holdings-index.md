# The holdings index

Since the index by account, funds have no segment files, rollups or patches: see [fund-sums](fund-sums.md).

*Partly reversed: [imports-and-recounts](imports-and-recounts.md) replaced the patch on each fold, and with the [locator](locator.md) a new fund or a stray wallet needs no scan of history.*

**Problem.** A fund's balances at any of 45M blocks, in about 10 ms, when a fund has from one to 50,000 wallets that
come and go. Segments are written in any order by 400 workers, so none of them knows an opening balance. The budget was
100 ns and 10 bytes for each raw event, folding included, because the index counts in the main figure.

## Every account, or registered funds

Both were built and run on the same transfers by `experiments/every-account` (last in `0f316cb`), which checks each design's answers against
the other's. The one that indexes every account was given every advantage: 4-byte token numbers from a free dictionary,
net sums only (so no statements), and no read-back check. 100M events in 187 segments, 1,200 funds with a tenth of the
traffic, 1,500 look-ups at random blocks of which five funds, the largest among them, took half. CPU time, in memory, on
a machine that was busy with other builds:

| | By fund | By account |
|---|---|---|
| Writing a segment's file, ns an event | 39 | 127 |
| Folding, ns an event | 11 | 88 |
| Bytes an event, segments + folds | 1.8 + 1.2 | 21.0 + 13.4 |
| Look-up, ms: p50, p99 | 0.35, 10.1 | 2.3, 173 |
| Reads for a look-up | one range from each of at most 17 files | 4 kB pages: p50 997, p99 110,289 |
| A new fund or a stray wallet | a scan of the events | at once |

By account breaks the byte budget three times over, and would add half again to the events themselves. Worse, a fund's
wallets are scattered through every file, so the largest fund reads nearly the whole index. Its one gain, that a new fund
needs no work, is a rare event paid for on every transfer. By fund was kept.

## Wallets that join and leave

Two ways were considered and dropped on paper:

- *Keying on groups of wallets that share an ownership interval.* A fund whose wallets each have their own `from_block`
  has as many groups as wallets, which is the by-account design again.
- *A leg that carries the wallet's balance in or out.* The worker that writes that block does not know the balance.

What works is to move the legs, not the balance. Each posting has a second block, from which it counts. A leg from before
a wallet joins counts as `joined` at its `from_block`, and any leg of a wallet that will leave is also posted as `left`
at its `to_block`. A segment is then indexed from its own transfers alone, sums commute, and a statement's `joined` and
`left` columns need no further work. A fold keeps the postings that are not yet due apart, by block.

This also left one format. A segment's file, a fold, a scan's reply and a cached opening balance are the same bytes, read
by one merge. The first sketch had each fund's net change at the head of its legs. It was dropped before it was built:
folds give the same, and the legs of at most eight segments are cheap to add.

## Folds

Eight spans make a fold, level upon level. Cumulative bases would mean fewer reads, but each waits for the one before and
rewrites every balance of every fund. Folds of one level are independent, so each is made by the node that wrote its
first segment. They cover settled blocks and are named by those, not by segments, so compaction cannot make one wrong.

An import must not rewrite the other funds' folds, and a hundred imports must not leave a hundred files for each span.
So a fold has one base and at most one patch, which holds all funds changed since the base. The price is that a definition
which is corrected twice drops out of the patch, and is scanned if anyone asks for it again.

## What measuring changed

| Change | Before | After |
|---|---|---|
| Index in token order, and look accounts up in a sorted table in place of a hash map (`399cc49`) | 96 ns an event | 49 |
| Keep large funds' net balances at fold borders in memory (`27c70d9`), p99 at 40M events | 7.0 ms | 4.2 |
| A new fund's first question waits for the patches, in place of scanning beside them (`156f697`): 33,334 wallets, 100M events, three nodes. The segment reader's search for many wallets got faster between the two runs as well | 9.0 s, 40 CPU-s | 2.9 s, 12 CPU-s |
| A look-up keeps the whole 64 KiB chunk that the store read and hashed for it, which holds the neighbouring funds too. First answers for 1,200 funds on three nodes, 50M events, two runs each | 2.8-3.0 CPU-s, 837 MB read | 1.9-2.0 CPU-s, 136 MB |
| Read only the stretches of a segment that have a quiet fund's movements (`156f697`), 587 rows. **Reverted** (`d0a03ac`): each read opens the segment's dictionaries again | 2.8 CPU-s | 3.9 |

The estimate for indexing had been about 30 ns, from counting instructions. The profile had no hot spot: the time was
cache misses, since postings were sorted by fund and then fetched their transfers at random.

The simulator first drew tokens independently of accounts. At full size that would have given an ordinary fund some
70,000 tokens (an estimate), and the books 100M lines. Accounts now deal in a few dozen tokens each. A fund with tens of
thousands of wallets, or with a hot key, still holds nearly every token, and its look-up is bound by the size of the
answer: 19,000 rows and 1.7 MB of JSON at 100M events. No index makes that flat.

To see whether the number of files matters, the comparison was run once with 22,000 segments, as many as the full chain
has, but only 11M events. They made 3,140 folds on four levels. Look-ups took 0.23 ms at p50 and 3.5 ms at p99, against
0.19 and 3.2 with 10M events in 18 segments. That is in memory: it shows that planning and merging stay flat, and says
nothing of the network. One walk of that catalogue for work took 11 ms, and all folding 82 CPU-seconds, which would be
7 ns an event on the full chain.

## Looking for work

That walk ran for every `/v1/status`, on every worker, and once more inside each job. A node now keeps the state that it
last looked at, which shares its memory with the ledger's, and starts at the lowest block that differs or was still owed
(`e61fb1c`). A new version of either registry, or a lost file, sends it back to block 0. With 22,000 segments and one more
committed before each look, a look takes 0.17 ms at p50 in place of 12.4 (a lightly optimised build). The model test
compares the two counts after every disturbance. While much is owed, a look still walks all of it.

## Movements of a quiet fund

A page took 3 CPU-seconds at 100M events, and the first guess was that it visited segments without postings. It did not:
sums keep their first block, so quiet stretches were already skipped. A quarter of the profile was the kernel copying and
BLAKE3 hashing what the store read. Each segment was searched by wallet, which reads much of its address dictionary and the
address column of every page between the first row and the last.

A posting already has the block and the amount, so the reader now takes those, looks at the numbers of just those blocks,
and reads dictionary pieces only for the matches. Medians of seven, 50M events, three nodes:

| Wallets, rows | By wallet | By amount, first try | By amount |
|---|---|---|---|
| 16,667, 1,000 | 40 CPU-ms, 12 MB | 30-40, 11 | 40, 11 |
| 168, 1,000 | 720-790, 660 | 680-770, 600 | 620, 470 |
| 56, 1,000 | 1,160, 1,060 | 860-890, 907 | 720, 615 |
| 18, 256 | 460-500, 383 | 430, 477 | 240, 194 |

The first try was nearly thrown away. An amount of 129 to 160 bits is stored as an address and reads as zero until the
dictionary is at hand, so it took every zero in the block for a candidate, and fetched their dictionary pieces.

What is left is about 1 MB for each page of events that has a row: eight columns and some three dictionary pieces, each
rounded up to the store's 64 KiB chunks. Only keeping whole rows in the index would remove that. At some 55 bytes a leg, it
would be paid on every ingested transfer of every fund, so it was not built.

## Mistakes

- The first version assumed that a contract with an undecoded event is among the segment's token contracts, and panicked
  when it was not. The model test found it on its first run.
- Three were found by working through the full-size chain on paper (`ee25e14`). A scan kept every segment's result until
  the end, some 5 GB for a giant; it now sums as it goes. A reconciliation after a late import of every fund would have
  scanned history once for each batch of 64; it now waits for the patches while they keep coming. And every node walked
  the whole catalogue ten times a second to look for folds; it now rests 200 times as long as the walk took.
- Patches were first the only answer to an import. A cluster that gets its funds after backfill would then have kept the
  whole index in them, and rewritten it for every correction. An import of most funds now indexes everything anew
  (`7ae5f0f`).
- Three kinds of funds file were misread without a word. A name whose accent was a separate character made a second fund
  that looked like the first. An unclosed quotation mark in a note took in the rows after it, which the CSV library allows.
  And `valid_from` was ignored as any other column is. All are now refused. Names are still stored as written, since
  normalising them would part a registered fund from its own file.

## Left undone

- Scans of stray wallets are kept in one node's memory, and not stored.
- The largest fund's look-up has no hot spot left. At 50M events and random blocks it takes 3.3 ms of CPU, of which the
  merge is about a fifth, JSON about a sixth, and the rows' labels and marks a tenth each. What the full chain then showed
  is in [holdings-at-scale](holdings-at-scale.md).
- A patch is rewritten whole by each import, so imports cost more as corrections pile up, until half of the funds have
  changed and everything is indexed anew.
