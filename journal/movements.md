# Movements, and SQL by party

## The problem

A page of 100 movements cost 33 CPU-ms for the median wallet and 234 for the busiest, against a target of 30 for any. Exports made about 40,000 rows per CPU-second, against a million.
SQL still found a sender's pages through the locator, which stored a key for each party of each transfer.

**The median wallet now meets its target. Busy wallets and exports still miss theirs by far.**

## Method

Three nodes shared six cores of a busy machine, with 40M dense events and the stores' files out of the page cache. The old program, a65e654a, and the new one each ran once or twice, on the same chain and questions, and
their answers were equal byte for byte. Equal runs differed by a third, and by more when a background audit fell into them. So the bytes and reads say more than the times.

## A row

The index gave a row's block and amount, although its leg has the position. So a row took its page's narrow columns, the block's numbers, the hash, both parties, the amount and the block's time.

| Option | Judgement |
|---|---|
| Store the hash and the other party in each leg | Not built. It would add about 50 bytes to a leg of 15 |
| Keep the amount, and tell the wallet's own side by its two-byte tag | Not built. It takes one read more, and look-alike addresses are made on purpose, so it needs a second attempt |
| Give postings positions | Not built. It would serve large funds too, and add about two bytes to each stored leg |
| Take a few wallets' legs as they are | Chosen. An ERC-20 row takes the parties' references, the transactions' counts, the hash and one cell. Blocks' times are cached |

| 100 movements | CPU-ms before | After | MB read before | After | Device reads before | After |
|---|---|---|---|---|---|---|
| The median wallet, with 91 rows | 36 | 18 to 25 | 7.0 | 4.0 to 4.2 | 490 | 350 to 360 |
| The 99th percentile | 36 | 25 | 7.0 | 4.5 | 420 | 310 |
| The second busiest, with 560,000 transfers | 220 | 59 | 20 | 12 | 260 | 220 to 250 |
| The zero address | 417 | 216 to 358 | 40 | 35 to 44 | 470 | 1,060 |

The new program's figures are of another backfill of that chain, with other runs. On the old one's files, the zero address took 410 reads. A page takes two serial rounds of calls, as it did.

`harness wallets --events 20000000 --seed 6021` checks every answer. In one run each, without idle work, the median wallet went from 26 to 15 CPU-ms, the 99th percentile from 27 to 17, and the busiest from 113 to 68.

In this format the least is three reads a row, and one more for their saved leaves. The median page is at that. Its profile is flat: hashing, clearing and copying are each about 5%.
With 4,000 questions a second on one disk, movements still queue for it.

## Busy wallets

| Cause | Change | Gain by itself |
|---|---|---|
| Every later run gave a stretch of each of its 128 lanes | The runs of one call share the lowest end before any lane is read | These three, with the rows' positions, took the second busiest from 220 to 78, and the zero address from 417 to 341 |
| One item among the rows had every token's items read | Plain tokens, other tokens and items are read apart | |
| Whole blocks were fetched, and the first was not counted | The page ends with its last transaction | |
| The first page's warnings made a posting of each event that names the wallet | They are counted as they are visited | 78 to 59, and 341 to 216 at best |

We had guessed that the opening balances were most of the zero address's cost. The warnings were over two thirds of it, and are still about two fifths.

**What stands in the way.** Those warnings count the events of hundreds of thousands of contracts, each by its own rule and signs. The zero address's items never net out, so their lanes have no saved sums, and the balance of one item takes its
whole lane. Each of the two is many megabytes, and takes more than the target. Saved counts would depend on the token list and on the bound, and items would need an order by ID. Neither was built.

## Exports

| Change | Gain by itself |
|---|---|
| A node keeps the running balances for the next page, and a whole list works out no warnings | Not timed apart from the next row |
| CSV is written from the rows, and not from JSON values | The command line's own CPU fell from 9 to 3.5 µs a row |

| Thousand rows per CPU-second of the nodes: the console's file; the command line; SQL | Before | After |
|---|---|---|
| The zero address from block 0 | 31; 37; 38 | 134; 111; 107 |
| The same from the middle of history | 12; 14; 14 | 43; 41; 39 |
| The second busiest wallet, whole | 27; 26; 29 | 75; 67; 66 |
| A fund of 800 rows, from the middle | 28; 35; 34 | 41; 41; 40 |

**What stands in the way.** Each row needs a hash and a party from its page. The second busiest wallet is in about one event in 80, and reading its leaves of 4 KiB took 1.8 GB, which is about all the segments: 3.6 KB a row.
No subject that sparse can near a million. For the densest, the profile is flat: copying rows is 12%, and hashing assets 6%. Rows kept as columns from the page to the text would be the next step.
A list that starts late also reads opening balances for each page's new assets, which is half of its cost.

## SQL

The locator leaves out the two parties of an ERC-20 transfer, and the index by account gives their blocks.

| CPU-ms; MB read | Before | After |
|---|---|---|
| The median wallet's last 20 transfers | 21; 2.7 | 16; 1.8 |
| The sums that it sent | 49; 11 | 33; 5.4 |
| The same two at the 99th percentile | 57; 15 and 675; 272 | 44; 2.8 and 332; 81 |
| The sums that the second busiest sent, which is a scan | 2,487; 1,010 | 2,247; 947 |

What backfill saves was not measured by itself.

Runs that 0.6.0 wrote have the parties, and are all that an upgraded cluster has until its index by account is built.

| How to tell them from new runs | Judgement |
|---|---|
| Drop them | Each question in that time would be a scan |
| A flag in the ledger for each run | A merge of old and new runs would lose it |
| A key on each new page that has transfers | Chosen. A look-up adds that key, and so gets old pages by their parties and all new pages. It needs no change of the ledger or of merging |

The price is that a hole in the index by account is now scanned whole, where the locator once narrowed it. `check` takes a page that has either that key or all its parties.

A test that stalls the asking node's disk then hung in one of three runs. That node keeps small runs whole, so we blamed a merge that replaced the one in its cache, and kept the index out of the stalls.
That guess was wrong: with merges waited for, 6 of 36 runs still hung, in the node's first read of the first run. The fixture had waited for `backlog`, which leaves out segments that await compaction, so the run could come after the cache was warmed.
Its stall hangs a node's whole store, where a real one turns to other copies. The fixture now waits for the run, and the tests are as they were.
