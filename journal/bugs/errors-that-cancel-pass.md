# Errors that cancel, or are spread over many rows, passed a reconciliation

**Found by** an independent test, run by a model.

**How it showed.** Each of these had no break, and exit status 0.

| Under one real hash, the chain had | The books had |
|---|---|
| A receipt of 700 | That, and an invented receipt and payment of 9,000 |
| Nothing | One row with a debit and a credit of 9,000, which was read as 0 |
| A receipt of 7.00, with `--places 2` | A thousand rows of 0.01 |
| A thousand receipts of 0.0101, with `--places 2` | One row of 14.00 |

**Cause.** Only the sums were compared, and each row or transfer added half a place to the tolerance. An earlier fix counted the first case and warned of it, but named no line.

| Option | Why or why not |
|---|---|
| Exit 1 on that count | Nobody could tell which rows to look at, and a certificate would still say that there is no break |
| One break for all the rows | Its difference is 0, so any threshold would set it aside |
| Allow a reversal on the same date | It inflates the flows just as much, and without a hash it was already two breaks |
| **Report what the chain does not have** | Each break has its lines and its value. An honest reversal costs the auditor a look |

**Fix.** Rows may cancel by no more than their transfers do. Beyond that, opposite rows are `not_on_chain`, and the other receipts and payments are compared apart. The count `offsetting` is gone.
A debit and a credit in one row are two entries. The rounding of at most eight rows is allowed for. Many transfers widen nothing: the books must have their rounded sum, or the sum of their rounded amounts.

Without hashes, an invented row still matches an omitted movement of its amount. The file is then that of right books.

**Tests.** `an_error_within_a_transaction_is_named_alone` and `neither_many_rows_nor_many_transfers_turn_an_error_into_rounding`.
