# Storing the wallets that may be below zero

## The problem

[The first fix](wallets-below-zero.md) had each node follow a fund's whole history once after each start. At 11 billion events that is minutes of `not_ready` on each of 96 nodes, and it undoes the stored sums.

The jobs read every leg already. But whether a balance is below zero depends on all earlier blocks, and a job has only its own. A busy fund's history is some twenty jobs that run at once.
Nor does a job know the tokens' rules, which may change later.

## Options

None of the losers was built. Their sizes are worked out from [the busiest funds' figures](busiest-funds.md).

| Option | Judgement |
|---|---|
| Each job reads its wallets' opening balances, and stores exact crossings | A hot wallet's take 900 MB, since the index saves sums in each lane of each run. Every job at the tip would read that, every six seconds, and so would questions about later blocks |
| Each piece stores every wallet's net change and lowest point in each asset | No job reads more. But a page of a giant would combine a row for each of its million wallets that has a popular token |
| A second kind of job, divided by wallet and token | It reads each leg once more and is exact. But it needs its own files, tasks and planning in the ledger, and has the first option's cost at the tip |
| Holders follow wallets, and remember them | That is the first fix again, on other nodes |
| **Each job looks back only for what its own blocks do not cover, and stores the rest as suspects** | Chosen |

A wallet that gives more than it got in a job's blocks has a *dip*. If its balance was as low at some earlier block, the dip is below zero only if the balance was then.
So the first block below zero can never be explained away, whichever job has it. That one fact makes the jobs independent: they store a superset, and a question settles its own tokens from the index.

Rules are met by *tallies*: six ways to add up legs, of which each rule's balance is a sum. A sum is below zero only if a term is. The count of ERC-20 transfers is below zero all over a public chain, so it has a section that only non-fungible tokens read.

Questions get the suspects in the same calls as the sums, and a direct sum notes dips in the legs that it has read. The cache of crossings, its permits and its background work are gone.

## What we got wrong

- We first meant to test a dip only at the borders of each step back. Amounts span nine orders of magnitude, so one large amount in flight at a border would keep a popular token uncovered to block 0. Every block of a step now counts.
- We took the model's chain for sound. Its items go between random wallets, so the test of a fund that loses its early files had 443 true dips, and no look back could end early.
  A direct sum now keeps a small window's legs. That gave the test its first form back, and spares small funds a second read.
- A busy wallet comes as totals, which hide the blocks in between. A stored piece after such a gap may have been covered by a block at which the wallet was below zero. That wallet is now read in full.
- An empty window was kept too, and reading "the rest" after it recursed until the stack ended.
- The first version listed all of a wallet's suspects and dips before it picked the page's. With 2.5 million negative items a node peaked at 2.6 GiB. It now picks first, and a wallet with over 16,384 dips in a window is read again for the page's tokens.

- **We underrated the look back for hot wallets,** and expected three to five times their legs. At 11 billion events it became the whole tail: merges ended after 210 s, and the sums had not at 400.
  A job looked for 6 to 138 s, and each job of the tip for 24 to 54 s, while the hot wallets' few holders were swamped. The last jobs had a 400th of history each, and still read back through most of it.
  A job now has the holders measure the opening balances first. Over 16 MiB, it stores that wallet's dips as they are. This moves the cost to questions about those funds, which read the wallet for their own tokens. [A second run](where-the-time-goes.md#the-fourth-run) has both sides of that.

## Cost

The jobs' added work was not timed. In `harness wallets --events 20000000 --workers 1 --seconds 1 --seed 7511`, the largest fund's first page took 4.3 CPU-ms and read 0.08 MB.
That is one run of a debug build on a shared machine. With the crossings in memory it had taken 21 to 45 CPU-ms and read 1.3 MB, and 0.7.0 takes 5 to 7.

- A sound fund's first question reads nothing but its stored sums, unless it has a very busy wallet. A test loses all events and runs to show that.
- A job, and a direct sum of several wallets, decode and sort each leg once more.
- A job that does not begin at block 0 reads earlier blocks. That is up to about 16 MiB for a wallet. A job logs that time if it is over a second.
- **A fund with true negative balances pays for each question,** where the first fix paid once. It reads one wallet for each such asset in the answer. If false tokens have reached most wallets, whole holdings cost about as much as a direct sum.
  A piece could mark a suspect as certain through its end, and the later sums could show that the asset has not moved. That is not built.
- A job holds its suspects at about 160 bytes each, which its reservation does not count.
- A reconciliation of transactions and a restatement gather a fund's sums once more.
- The sums of 0.7.0 are dropped at the upgrade. Their files also have another format's number, so a reader could only fall back on the direct sum.

## Why a very busy wallet is still read for each question

We looked for a way to spare that read, and built none.

- **An opening balance from the index's saved sums** is the first option above. A hot wallet's take 900 MB, since they are saved for each lane of each run. Its twenty jobs would each read up to that, and so would every job of the tip.
- **A look back of bounded length** would cover most dips. But a question reads a whole range of tokens once it has over 4,096 suspects' tokens, so a few thousand left over cost as much as all.
- **The wallet's net change and lowest point in each piece** would settle every suspect without the index. It needs a further section in every piece from block 0 on, about as large as the fund's own sums. That is the one to try.

The closing answers took 21 s before there were suspects, and 28 s with them. So most of their time has another cause.
