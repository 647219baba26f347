# The bytes of the index by account

## The problem

Backfill had about 1,100 CPU-ns an event. The index by account was to take 200 of them, from the pages to a stored run that has been
read back, and 15 to 17 bytes an event on the dense profile and 22 on million-contracts. [The format](../docs/internals/account-format.md)
is what came of it. **It misses all three figures.**

## Method

`account_costs` takes the last 24M events of a profile, seals them in 48 segments, builds three runs whose segments interleave, and merges
those. Its memory has been touched before. It counts neither the copies to stores, nor making `Transfers` of a page, which is part of sealing.

All figures are from a 32-thread EPYC whose other threads were busy, with a load average of 25 to 35. Each figure is of one run. Sealing the same
blocks took 279 to 353 ns with no change that could explain it, so **a difference under 15% means little**. No run was on an idle machine.

## What it costs

| ns an event, and bytes | Dense | Million-contracts |
|---|---|---|
| Collect: encode, fingerprint and facts | 90 | 77 |
| Build and read back, both families | 147 | 146 |
| **Together** | **237** | **223** |
| Sealing in the same run, for scale | 342 | 279 |
| One merge, with its read-back | 100 | 115 |
| Bytes of a batch in memory | 52 | 53 |
| **Bytes of first runs** | **20.4** | **29.4** |
| Bytes when merged | 19.7 | 27.6 |

Two more runs of each, at a load average of up to 120, took 232 and 240 ns together on the dense profile, and 257 and 252 on million-contracts.

An event has 1.32 entries. Counting their fields gives 5.6 bytes an event of amounts and IDs, about 3.5 of tokens, and 6 of heads and gaps.
Keys take 1.8 in the merged dense run, and 8.9 on million-contracts, where 24M events have 11M accounts. Facts are estimated at 1.3, and
shrink as history grows. So on million-contracts the addresses, amounts and tokens alone take 18 bytes.

| Dense, merged run; CPU-µs to read and hash, and to visit | Reads | Read | Visit |
|---|---|---|---|
| A wallet of 100 legs | 1.5 | 9 | 2 |
| 6,000 legs | 3.2 | 30 | 35 |
| The zero address, with 3.2M legs: a 64th of its tokens | 3.7 | 250 | 720 |
| Its next 100 legs | 128 | 1,500 | 550 |
| 100 of its tokens | 157 | 5,900 | 7,700 |
| All that it holds, in 2M legs and totals | 145 | 8,400 | 25,400 |
| All legs of 39,000 wallets | 9,757 | 95,000 | 18,000 |

A leg of a large slice is visited in 13 ns, and one of a small slice in 25 to 35. The balances of 100 tokens take 14 ms where a few were
wanted, since they lie in nearly all 64 lanes.

## Steps

| Dense | Collect | Build | Merge | Bytes |
|---|---|---|---|---|
| The first version of this design, in fresh memory | 118 | 297 | 184 | 23.0 |
| Prefetch the dictionary and the sorted records; memory touched before | 92 | 167 | 135 | 23.0 |
| Heads of 6 bytes; five multiplications a leg for ten; resolve a token once; facts by ID | 84 | 166 | 130 | 19.7 |
| Sums in a table that keeps its order, so no sort; one pass fewer over a busy account | 90 | 143 | 97 | 19.7 |

The steps of one row were not timed apart. The second row's gain is partly the measurement's: page faults were a tenth of the whole profile.

- **Wrong guess: that the processor would overlap the dictionary's misses.** One load took 56% of the read-back's loop, since branches on
  the entry's kind cut the overlap short. Tokens are now resolved a batch ahead. Over all the steps, the time to visit a leg halved.
- **Wrong guess: that blocks have under 1,024 transactions.** The head was sized on the middle of the history. At its end many entries took the
  13-byte head, which cost 3.3 bytes an event.
- For 100 tokens, the wanted IDs are tested before the dictionary is read. That took the visit from 31 ms to 12.

What is left is flat: in a build, reading back takes about 42 ns, copying memory 22, writing small accounts 21, lanes and sums 27, and sorting 15.

## Choices

None of the other options here was built, so their figures are estimates.

| Question | Choice | The other options |
|---|---|---|
| Rows or columns | Rows whose bodies are only ever copied | A list of tokens for each account would save about a byte an event on the dense profile. Most accounts have a few entries in a run, and every merge would encode them again |
| Finding an account | Pages with a directory of whole keys | Rows by hash have a sixth of the directory. But a look-up then reads its large neighbours, and busy accounts need a second region |
| Streams | One list for a small account, and two streams for a busy one | A third stream for items would store each ERC-1155 event twice, since a question without items still needs its name. Saved sums already spare that question the items |
| Busy accounts | Lanes by token range, each in order of blocks | One list with sums by range would read every item for a first page, because items seldom net out. Lanes cost a page of legs up to 128 reads in each run |
| Sums of items | Net amounts only | Totals of each role have a row for nearly every leg. Totals with items therefore read the span's legs |
| Checking sums | A linear checksum | Summing again would repeat the writer's code, and its table |
| The fingerprint | `each_leg` over the page's `Transfers` | Hashing inside the encoder would save a pass over a cached page, but could share its faults |
| Legs straight from the columns | Only the pages' contract IDs are passed on | Filling `Transfers` takes an estimated 25 to 40 ns of sealing. It is also what the fingerprint and the facts are measured from |
