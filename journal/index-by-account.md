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
