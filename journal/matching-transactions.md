# Matching a client's transactions with movements

**Problem.** Balances can agree while entries are missing, invented or in the wrong year. In a trial of a year-end audit, the only way to test entries was to paste them into SQL as `VALUES`.
That was refused at 67,000 rows, when the largest fund had 207,000 movements a year, and it gave no certificate.

## What a row may stand for

Real books net a transaction, split a transfer, or keep a day's total, and many have no hashes.

| Option | Outcome |
|---|---|
| One row for one transfer | Every netted or split entry becomes two or more false breaks |
| Any rows for any movements with the same sum | A subset-sum search. It is exponential, and among enough amounts some always add up |
| All that is left of a day against all that is left of it | Cheap, but errors of +5 and −5 on one day would pass, and those are what balances miss too |
| **One row for a transfer, a transaction or a day, or neighbouring rows for one transfer** | Chosen. One side is always a single thing, so each step is a sort or a look-up |

An amount can fit several of those. With transfers tried first, a net row's transaction can lose a transfer to another row of the same amount. With nets first, gross books suffer in the same way.
So if a row is left over, the asset is matched again in three other orders, and the best is kept. Clean books pay for one.

An internal transfer is a receipt and a payment that need no row. At first either could take a row by itself. But funds often sweep just what they have received, so a duplicated receipt
would have been reported as half of the sweep. Without a hash, both sides must now have a row, or neither is matched.

## Equal amounts

If every row has a movement, it does not matter which. So the first aim is as many pairs as there can be, and giving each date the earliest free time in its window does that. Taking the nearest date first does not:
with daily payments that are booked a day late, it leaves the first payment and the last row over. Both are computed, and the nearest is used if it loses no pair.

When something is left over, there were three ways to report it.

| Option | Why not |
|---|---|
| Name the one that the dates leave | A guess. If the books lag by a day, it is the wrong one |
| Match none, and report all | 364 daily payments would be 729 breaks for one omission |
| **One break, with its candidates in place of a transaction** | Chosen. The count of breaks and the bridge are right whichever it is |

A leftover row and a leftover movement are one `wrong_amount` only if their amounts are alike. Pairing any two that are alone in a window would merge an invented entry with an unrelated omission.

## Cut-off

A row of 31 December may belong to a movement of any later day, so the answer depends on blocks after its bound, and could change as W grows. It therefore names the last block that bore on it.
That is the end of the window, or a later block with a booked hash. Naming W would have made every certificate differ from the last, and every replay read up to the day of issue.

Distant hashes are found with the locator. Reading the funds' whole history for them would cost most when the books are nearly right.

A bound by block cuts a day in two. Treating that day's rows as on either side needed priorities in the pairing, and would excuse a row that was booked early. They count as inside, unless the file itself goes on past the period.

## The certificate

A replay needs the rows. Unlike balances, they cannot be made again from the chain and the breaks, since dates and splits are the client's. As indented objects they take about 325 bytes each, so a million would
pass a file's 256 MiB. As one string each they take about 190.

The replay uses the same matcher as the cluster, on movements that it collects from raw events. A second matcher would have to agree on every tie, and would prove little more.

## Speed

The first plan was to page through each fund's movements. But `movements(null)` in SQL, which does that, took 199 s for 1,200 funds over two years: each fund unpacks its blocks again.
So all funds are outlined from the index first, each block is read once, and its transfers are dealt out by wallet.

These are for one year of a chain of 20 million events, in a release build. Three nodes shared three cores on a machine with a load of over 100, so the clock's times are upper bounds. Each run found just its planted errors, with hashes and without.

| Books | Rows | By the clock | The nodes' CPU | With no hashes, by the clock | Its certificate, by the clock |
|---|---|---|---|---|---|
| The median fund | 113 | 0.16 s | 0.2 s | 0.15 s | 0.13 s |
| The largest fund | 180,037 | 1.7 to 2.0 s | 3.2 to 3.6 s | 1.6 s | 3.8 s, 34 MB |
| 1,199 funds | 936,257 | 5.5 to 7.1 s | 9.7 to 11.8 s | 4.9 s | 17 s, 184 MB |
| The same over 14 months | 983,770 | 5.7 to 7.4 s | 11.1 to 13.0 s | | |

With every hash of the largest fund wrong, its 352,000 breaks took 6.2 s. With no hashes and every amount wrong, it took 8.6 s. No function has over 8% of a profile, and the
matching itself is a small part. A certificate's extra time goes to writing and checking its canonical form, on the node and again in the client.

## What only a large run found

The hand-made and random tests passed. Then the largest fund, rounded to eight places and with no hashes, gave 93 breaks for 5.

- Its halves were rounded to even, and amounts were looked up only by rounding away from zero. A token with nine decimals has a half in every tenth amount. A later step had been trusted to catch those, but it gives up when
  two amounts are alike. Both roundings are now looked up.
- A receipt and a payment of one amount, both left over, added up to zero, and were taken for the parts of a transaction that nets to nothing. That would hide an invented round trip. Parts must now have one sign.
