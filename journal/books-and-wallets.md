# Checking the wallets that books name

**Problem.** The reader of books added up a fund's rows and dropped their wallets. So the right total in a stranger's wallet agreed. And two funds
that both listed one wallet each booked all of it, and both agreed.

## A wallet that the fund does not own

Ownership depends on the block, which may come from the file's own `as_of`, so the wallets must outlive the reading.

| Option | Bytes a row | Outcome |
|---|---|---|
| Sums as before, and the rows beside them | Up to 128 | The smallest node would take a third fewer lines |
| Each row with its address | 88 | About a seventh fewer |
| **Each row with a wallet's number, summed as they are compared** | 64 | Chosen. The number fits the padding of the sum that it replaces |

The numbers first came from the order in which threads met the wallets, so equal files gave unequal books. They are now ranks by address.
Any subset of the rows may be summed, so the reader bounds the positive and the negative sum apart.

Should such a row stay in the fund's sum? If it does, 500 in an unregistered wallet is two breaks of 500 each. Left out, it is one, and a token's
differences always add up to books less chain. It also keeps the certificate simple: its `books` are what a replay compares, and the
wallet's break is checked offline against the listed holds. A row of 0 is a break too: it still claims the wallet.

## A wallet that several funds own

It is no break, since an omnibus wallet is legitimate, and the manual has always allowed it. One function lists such wallets for the import,
the reconciliation and the certificate. They differ only in the blocks and in whose names may be given. The rest are counted.

| Option | Why not |
|---|---|
| An index by wallet in the ledger's state | Five million more entries on every node, and a history of them for earlier versions |
| A table for each version, cached | Each of many small imports would build it again |
| **One pass over the sorted lists, past all but the wallets in question** | Chosen. It keeps nothing. Over a million wallets it skips the set and merges everything |

The pass slowed small questions. With 500,000 wallets in 1,000 funds, in a development build on a busy machine, a small fund's certificate took 71 ms
for 13, and its reconciliation 112 for 7. A fund that is much larger than the question is now searched for the wallets, and both take 14 ms. A list of very
many small funds is still read whole, and none has been timed at five million wallets. A test compares the result with a search of every block.
