# Finding the wallets that are below zero

*The crossings in memory were replaced by [suspects in the stored sums](suspects.md). What is marked has not changed.*

## The problem

[A fund's sum hid a wallet's negative balance](bugs/sum-hides-a-negative-wallet.md). [An earlier entry](negative-balances.md) expected the index by account to lift that. It has the facts, but not at a fund's price: a page of holdings reads a few stored sums, and each wallet is a seek in every run.

## Where the knowledge is kept

| Option | Why not, or why |
|---|---|
| Read each wallet for each question | A fund's page would cost as much as all its wallets' holdings, at every new block |
| Remember the wallets that were ever negative, and read only those | False tokens "send" from real wallets, so on a public chain that may be most of them |
| Store it with the fund's sums | A piece of sums is made with no earlier balance, so that any worker can make any span. Whether a balance is negative needs all the spans before |
| Keep each account's negative balances in the index | The same, for all accounts, and at the cost of ingest |
| **Remember, on each node, the blocks at which a balance crosses zero** | One pass answers for every block. There are none on a sound chain, and no format changes |

Its weakness is that nothing is stored, so each node pays once for each fund, and again after a restart. A job that stores the crossings beside the sums would mend that, and is not done.

New blocks are added from their legs and the opening balances of the wallets that have any. No balances are carried, not even between the windows of one pass, so the memory is that of one window.
A step goes up to twice as far as what is known, or a series of 40 dates would read opening balances 40 times. If those later blocks cannot be read, it is tried again with just the question's.

The key has the tokens' rules, and not the versions of the token list and the decoder. Otherwise each new symbol or ABI would start every fund again.

## What is marked

We first meant to add a mark and a count of their own. But `negative` already means "events are missing here", and SQL, CSV, the console and the classes of differences all carry it. So the fund's row gets that mark.

Two wallets at 400 and -400 give no row. A row of zero would have named the token, but holdings have no such rows, and replays and programs rely on that. So it is only counted, and a break in it is marked.

A statement and a bridge are judged at both ends of their period, as their own amounts are, and [when a wallet joins or leaves](bugs/wallet-leaves-below-zero-unseen.md). Movements keep to the fund's running balance.

## Certificates

A verifier can no longer work out each mark from the amounts. It still requires those that it can, and takes the others as attested if the file says `judges_wallets`. A replay keeps each wallet's balances and checks them all.
Only a file that counts a negative balance has that member, so other certificates of holdings keep their bytes. A replay of one without it cannot call the silence false, since 0.7.0 made such files, and warns instead.

## Cost

We asked for the first 1,000 rows of each of 40 funds, one at a time, on three nodes with 3 million events and 500 for each account. The funds have 241 wallets and 250,000 movements, and the largest has 60 and 28,000.
These are debug builds on four cores of a busy machine, in two runs each. No release build was measured, and no larger fund.

| Milliseconds | 0.7.0 | With the fix |
|---|---|---|
| A node's first question about each fund, in all, on each of six nodes | 441 to 524 | 876 to 939 |
| Of those, the largest fund | 16 to 37 | 37 to 69 |
| Each fund at another block, in all: the median of nine blocks | 317; 387 | 347; 363 |

So the first question took about 1.7 microseconds more for each movement of the fund's history, and later ones showed no difference. The first grows with history: by that rate, a million wallets of 500 events each need about 14 minutes of one core in a debug build, on each node that is asked.
CPU time could not be told from that of the background audit.

## What we got wrong

A test loses all early files, and expects a large fund's next blocks to be summed from memory. It failed, since the new legs' wallets need their opening balances. So a fund's answer at a new block now depends on the index of its history, where stored sums once sufficed.
The test now has those wallets followed before the loss, and still shows that the sum is not made again.

We took the crossings for few, and kept them in one list that [each provisional question copied](bugs/crossings-end-a-node.md).

Another test had a sum with a negative wallet as `immaterial`, and so held the bug in place.
