# Answers that cost by their size

*The index that this describes was replaced by [the index by account](index-by-account.md).*

**Problem.** On the full chain, three kinds of question cost by something other than their answer. A wallet in no fund was a
search of all 22,000 segments: 0.66 s alone, and 27 s when twelve came at once. A page of a median fund's movements took 1.3 s for
79 rows. And a few funds hold 983,000 tokens each: their holdings took 4 s, all funds' took 45 s, and their books were refused.

The timings below were taken while the machine ran at two to five times its cores, so only counts, bytes and CPU mean anything.

## Planning by what the locator finds

The plan had a step, a cache entry and a place in a call for every segment that no file covered.

| Option | Why not |
|---|---|
| Locate first, and plan each located page | It cuts a registered fund's one top fold into thousands of segments' files, whenever a single file is missing |
| After a few steps with no file, leave all the rest to the locator | The same, for everything after one lost file |
| Jump to the end of the widest fold that lacks the definition | It ties the reader to how folds and patches are laid out, which was changing |

What was built keeps the planner as a black box. A stretch with no file is crossed in steps that double, so 22,000 segments take 15
probes, and at most as much again is left open by mistake. Only the located parts of what is open are planned, and those may still
turn out to have files. Lists of single legs go the same way once they would read over 64 files.

Located pages of one segment were first joined if there were over eight, since one search of its dictionaries was cheaper. Pages that stand
alone ended that.

## Scanning once

A wallet used to be sent to a keeper, which kept the sum of its whole history. That is a call more for every look-up, and serves only
questions at the same block. Now a segment is always read by the same one of its holders, which remembers the section and lets equal
reads share one. Any node, at any block, finds it there, and the memory grows with the cluster. The price is that work is dealt by hash
and no longer evenly: by our estimate the busiest of 120 holders gets about a fifth more than the mean of a full scan.

Holders now also sum what they scanned, so a reply is one section and not one for each segment. Files, scans and the rows of movements
had three ways to reach their holders, and have one. A silent holder's share goes to the next holder. Before, a scan's was read over the network.

Look-ups, medium scans, long scans and background work each have their own slots. With one queue, a page waited behind whole segments of
a giant, and questions that had given up on the patches took the slots that the patches needed.

## Movements

A page walked windows of at most 32 segments, with two round trips for each, and then read its pages from the node that was asked, 8 at a
time. For 1,000 rows of a fund with one in every six segments, that is over 400 round trips in a row. The sums ahead already have counts, so
the window is now cut to the rows wanted, at the fund's mean rate. A burst cannot make it large: the more a fund has in all, the shorter
the window. That leaves four round trips: the sums, the locator, the legs and the rows.

The first version took the sums again for each window, to aim at the rows still lacking. Chains grow busier, so the mean rate is too high
for a fund's early years, and each window closed only part of the gap: 6.5 CPU-seconds for one page of a fund with 30,000 tokens, in a
test build. Now the sums are taken once, and a window that falls short is followed by one twice as wide.

## Giants

A giant's section is tens of MB in each of some 30 files, and was merged on one thread of one node. Sections are in token order, so a range
of tokens is a range of bytes. The choices for finding it:

| Option | Why not |
|---|---|
| An entry for every 64 KiB, and pages that end where the densest file's read does | Each page has its own range, so no sum is ever asked for twice, and nothing can be remembered |
| A key of its own for each range | Every writer of the index, and every directory, would know of ranges |
| Holders refuse a section that is too large, and the caller splits | A wasted round for each level, and the shards depend on who replies first |

Ranges are fixed, by a token's first six bits, and a large section starts with their 64 ends. The node that is asked reads the size from
the directory of the first file, which all funds share and which stays in its memory. Each shard is then an ordinary look-up with its own
keeper, a page reads one shard, and a reconciliation deals out shards as it does small funds. Tokens that crowd into one range cost time only.

A page's warnings could not be the whole answer's without reading the whole. They count the page's range of contracts, and add up.

## Keepers

They stay, for registered funds only. Without them the node that is asked gets a net sum from each of some 30 files and merges those. For
all funds that is about 100 million entries on five nodes, by our estimate, against 8.2 million. [It was measured later](cost-of-a-row.md#keepers-earn-their-place).

## Books

A file of 580 MB goes to disk as it arrives, and is read in stretches of 2 MiB on several threads. A stretch with no quotation mark ends at its
last line break. One with any is parsed twice, since only a parser knows which breaks end rows. Mapping the file would have needed no new
reader, but takes unsafe code and stays on one thread. Parsing during the upload would need the fund list of a view from before it ended.
The balances, 72 bytes a line, still have to be in memory, since rows come in any order. They are charged to the user as the lines arrive.

## Measured

`harness wallets`, three nodes on one machine, one run each. The wallets have 20 to 300 transfers, and every answer was checked.

| A wallet's holdings | 4M events | 40M events |
|---|---|---|
| p50, ms | 17.8 | 17.7 |
| CPU-ms of all nodes, with the background's | 29 | 55 |
| MB read | 15.2 | 18.5 |
| 100 different ones a second: p50, p99, ms | 25, 106 | 27, 537 |

With the stored format before pages stood alone, the same look-up read 92 MB at 10M events.

## Left undone

- A remembered answer of 31,000 rows costs 3 µs a row, and 65% of that is probes of the list of emitters, one at a time. Most ask whether a
  contract that named one of the wallets is a token. JSON is about 4%. [Batches came later](cost-of-a-row.md).
- A giant's page of movements still sums the whole fund, for its opening balances and its warnings.
- Certificates are built and verified whole in memory, so that of a reconciliation keeps the limit of 128 MiB.
- SQL's functions take no filter from `WHERE`, and all their rows pass through the node that is asked.
- A fund that is small in its first fold and large later is not cut into shards.
