# The index by account: the whole design

This entry has the choices that shaped all parts. Each part's own options and figures are in [account-format](account-format.md), [account-runs](account-runs.md),
[account-reads](account-reads.md), [answers-from-accounts](answers-from-accounts.md), [fund-sums](fund-sums.md) and [account-proof](account-proof.md).

**The problem.** With accounts as busy as the target's, 0.6.0 took about 70 CPU-ms for the median wallet and 1,300 at the 99th percentile, since it read a page for nearly every transfer
([the figures](dense-benchmarks.md#the-first-figures)). A new fund needed the same reads for all its wallets. A balance came from four kinds of source, and a question guessed under four time-outs whether to wait or to scan.

The options below were weighed on paper, from the costs of a prototype and of 0.6.0. Only the chosen ones were built.

## How legs reach their owner

| Option | Judgement |
|---|---|
| Each segment commits a sorted file of its own legs, and those are merged | No holes, and no fencing to think about. But at 500,000 events nearly every leg repeats its address, so about 30 bytes an event are copied three times and read again, for an estimated 150 to 200 ns |
| Workers send unsorted legs to the owners, who sort waves of 6B events | The fewest bytes are written. It needs a new protocol, with its own spill files, fencing and recovery, and nothing can be asked before a wave ends |
| Workers sort in memory and write runs whose shards go to the owners, as the locator does | Chosen. The first runs are the shuffle, and answer at once. The catalogue, placement, repair and merging exist, and now serve both indexes. Each leg is written twice at full size |

## Undecoded events

Their counts depend on the decoder, and balances do not.

| Option | Judgement |
|---|---|
| One run with both, and runs of signed corrections after a new ABI | One read for each run, but a planner for mixed versions, and merges of runs whose versions differ |
| A family of runs for balances, and one for each decoder version | Chosen. It doubles a wallet's reads. A new ABI is just an empty family, and a closed period keeps its version's |

## What a leg knows of the other side

A fund's statement must tell internal transfers from others, and an event that names two of its wallets counts once. Storing the counterparty would add up to 20 bytes to each leg. A leg has its event's position instead, at about two bytes,
and equal positions are paired when a fund is summed. The price is that saved sums cannot give a fund's statement or its warnings, so a small fund with one very busy wallet costs by that wallet's legs.

## Large funds

| Option | Judgement |
|---|---|
| Keep segments' files and rollups, and feed only the patches from the new index | The least work, but three mechanisms stay, and sealing still pays for every fund |
| A cache on the disk of whichever node is asked | No job and no ledger. But it is a second kind of storage, with its own room, loss and audit, and it is cold when a zone goes |
| A companion file for each run | It would be built again at each merge, and a fund's blocks would be scattered as the runs' are |
| Listed files over contiguous blocks, built by jobs from the index | Chosen. They outlive merges, so a replaced version keeps its sums at no further work |

## Wrong guesses

- **"A short scan is better than a wait."** The first whole backfill took 97 CPU-s for 30M events, against 38 in 0.6.0. When W was reached, all 5,000 funds were asked while the last runs were still in workers' memory.
  Each scan was short by itself, so none waited, and together they took 40 CPU-s. A question now waits for runs before any scan of over 32 pages, and the same backfill took 56.
- **"The index will cost about 300 ns an event, and funds' postings will give 200 back."** See below: the net cost is 550 ns on the dense profile, and more with a million contracts.
- **"It will be less code."** About 8,300 lines of source went, and 15,000 came, with their unit tests.

## The first whole figures

These are the runs, of 5b27cc19 against 0.6.0 at 100M events, for the seeds 9101, 9102 and 9103. Every answer was right.

| | 0.6.0 | 5b27cc19 |
|---|---|---|
| Dense, thousand events per CPU-second | 968, 1,108, 1,012 | 618, 712, 650 |
| Seconds until W; from there to all holdings | 16, 11, 21; 1.5, 0.6, 0.4 | 29, 25, 29; 4.3, 3.6, 4.4 |
| `million-contracts`, thousand events per CPU-second | 1,012, 1,034, 1,027 | 550, 408, 381 |
| Seconds until W; from there to all holdings | 21, 20, 21; 0.8, 0.6, 0.6 | 32, 24, 23; 5.8, 11.1, 13.2 |

So wallets are about 15 times cheaper at the median and 270 times at the 99th percentile, and the main number is worse by a third to over a half. What is known of that, worst first:

1. **The closing answers, with a million contracts.** The rate falls as the time after W grows. Questions wait 5 s for stored sums, and then sum directly, which starves the jobs. That is read from the times, and was [profiled only on twelve nodes](account-runs.md).
2. **Collecting, sorting and reading back** take about 240 ns, and filling `Transfers` for every event an estimated 25 to 40 more ([account-format](account-format.md)). A merge takes 100.
3. **Copies** grow with the bytes, by 55 to 70%. On small nodes the first runs are small, so they are merged and written twice: a 30M backfill on six cores merged for 11 s after the last answer.
4. **Page faults** took 250 ns an event in the first profile, on a machine whose memory had not been touched.

At c9bd6f38, in one run each, `mixed` on nine nodes failed 65% of 4,000 questions a second, and had a p99 of 6.9 s at 2,000. Of 300 imports the median took 0.8 s and the worst 35 s, and the giant took 43 s.
[account-backfill](account-backfill.md), [sums-in-one-pass](sums-in-one-pass.md), [serving-under-load](serving-under-load.md) and [where-the-time-goes](where-the-time-goes.md) go on from here.

None of the savings that were planned to pay for the index had been tried: encrypting once, reusing buffers, legs straight from the columns, and dropping transfers' parties from the locator. SQL still found a sender's pages through the locator.
