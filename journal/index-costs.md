# What the index costs, with marks

*The index that this describes was replaced by [the index by account](index-by-account.md).*

*Partly reversed: files now have token numbers, and the lowest rollups are wider. See [index-by-contract-id](index-by-contract-id.md).*

**Problem.** The index is on the clock of the main figure, with a budget of 80 ns and 8 bytes an event. It had been measured at 50 ns
before marks were added, and with 20,000 contracts. `ingest`'s example `index_costs` now measures it with 200M accounts and a million
contracts: 64 segments of 500,000 events, indexed by one worker, and two levels of folds. It leaves out storing and sending.

| Each event, on a machine with twice as much work as cores | Before | After |
|---|---|---|
| Segments' files, CPU-ns | 238 | 113 |
| Two levels of folds, CPU-ns | 28 | 35 |
| Bytes: funds, in segments and folds | 4.9 | 4.9 |
| Bytes: emitters | 3.4 | 3.4 |

Those two runs were minutes apart, so the folds' row shows the noise. Side by side on 16 segments, with page-local dictionaries in the
second, segments' files took 187 and 106 ns, and one level of folds 16 in both. **Both budgets are missed** as measured. An idle machine will
be quicker, and a worker with 220 segments behind it lists fewer emitters, but the full chain has two more levels of folds.

## The profile

We had expected the emitters' hashing to lead. It was waiting for memory: nearly two thirds of the time went to single cache misses.

| Share, before | Cause | Now |
|---|---|---|
| 23% | Looking a wallet up. The table was built for accounts in address order, but names and parties come in any, and accounts now do too | A Bloom filter of 2 bytes a claim first, and the survivors loaded together |
| 22% | The worker's memory of emitters: a lock and a miss for each | A table of our own, probed 64 facts at a time |
| 19% | Merging rows with other events by block, and a set to drop a segment's repeats | Gone: the table says what is first, in any order |

A table of our own was the last resort. No map that we know lets a caller load many places before it uses any. It also keeps a contract's
facts side by side, so a row of an answer takes two probes in place of up to six. A lossy table of 8-byte entries would have been smaller, but
by our estimate one full backfill in 100,000 would have lost a mark to a collision.

What is left has no hot spot. The two look-ups are about a third, and the rest is sorting, writing and reading back the funds' postings.

## Bytes

Emitters barely shrink in a fold, since each is listed about once already. So each level repeated them, and a node that started read most
facts once for each of the widest folds: by our estimate 30M entries for 5M facts. Two things were changed:

- Undecoded emitters are now left out too if the worker has seen them earlier, under the same decoder version. Segments' files then
  had 1.13 bytes of emitters in place of 1.26, and the last eight 0.76 in place of 1.00. The folds lost that again, as two lists repeat addresses.
- A fold leaves out what the earlier folds of its level list. That costs a read of the whole list, so only the first 8 folds of 64 segments
  do it, the first 64 of 512, and so on. The example does not include it, and it has not been measured on the full chain.

## Halving it

Backfill had become slower than 0.2.0's, and the indexes were a third of it. These figures are from profiles of `harness backfill` on three nodes and 8 cores,
by symbol. The machine's speed varied by 1.7 times, so we compare only runs in which the locator's unchanged code took about the same time.

| CPU-ns an event | `uneven`, 50M: before | With the filter | After | A million contracts, 60M: before | After |
|---|---|---|---|---|---|
| Indexing a segment, once its events are out of the pages | 86 | 61 | 33 | 89 | 50 |
| Folds, and the answers that end the run | 22 | 24 | 15 | 74 | 48 |
| The locator, as a control | 25 | 28 | 24 | 26 | 25 |
| Bytes an event, all files | 61.8 | 61.8 | 61.7 | 69.0 | 66.8 |

So the holdings index takes 45 to 60% of the time it did. **Its bytes are not halved**, and [the locator](locator.md#why-it-is-not-half-the-size) is as it was.

**A filter at the page.** Every transfer was copied out of its page, 25 MB a segment, and nine in ten were dropped later. Now a page's dictionary is tried
against a Bloom filter of the wallets. That took about 100 MB off each node's peak. It saved less time than the table shows: taking events out of a page, which the table leaves out,
went from about 35 ns to 65 at first. The filter is 500 KB, and we had taken it to stay in the cache. Sealing a page evicts it, and that one load was 17 ns an event.

**Encoding before sorting.** Transfers of 104 bytes were sorted by token, and each then fetched its claims from a table of 10 MB. Now postings are encoded in chain
order, from copies of the claims, and only words are sorted. That is the step from 61 to 33.

**Merging without branches.** A tournament tree replaced the heap, and varints of up to eight bytes are read and written in one word. That is the second row.

**Shorter lists.** Readers keep 80 bits of a contract's hash, so the lists now store those in place of the address. The lowest folds no longer repeat them. Together that
is the 2.2 bytes, and nothing where contracts are few.

Not built:

| Idea | Why not |
|---|---|
| No lists in the second level of folds either | About 0.5 bytes, by our estimate. The model test has too few segments to reach the third |
| Token numbers in place of addresses in funds' sections | A look-up reads one section, and would need the file's dictionary too |
| No lowest folds | A look-up would read up to 63 segments' files |
| Fewer copies of the index | Only a commit of three copies makes a file exist |

## An emitter that a list omits

A file may leave out what earlier blocks list, so the audit had taken any omission for that, and a lost mark would have been a silently wrong answer. It now looks for
each of a segment's emitters in the lists through that segment. That is a read of all earlier lists, so the 64 segments of one call share it. The audit takes emitters from whole
events and backfill from shapes and dictionaries, so each checks the other.

## Keeping up with W

The keeper answered each request for news with a pass over all its facts. It now keeps its last additions at hand. Nodes read the lists
every second unasked, and a long history a wide fold at a time, three at once. A keeper that has just been chosen reads only the blocks that
it is asked about, and the rest in the background. None of this has been timed with 100 nodes.
