# Rows of zero turned an invented holding into rounding

**Found by.** An independent test of the audit, run by a model.

**How it showed.** With `--sum-wallets --places 2`, 299 wallets had a row of 0.00 and one had 1.50. The chain had none of the token, and the books agreed, also in a certificate.

**Cause.** Each row of a sum added half a last place to the tolerance. The matcher had [the same fault](rounding-of-transactions-hidden.md) and was fixed, but balances had their own count of rows.

**Fix.** Both now call `Rounding::explain`. A row of zero counts for nothing, and the rounding of eight rows at most is allowed for. Beyond that, the books' sum must be that of the chain's own terms, each rounded: a transaction's transfers, or the named wallets' balances.

| Rejected | Why |
|---|---|
| Leave out only the rows of zero | Rows of 0.01 would do the same |
| Only the limit of eight | Right books of 300 wallets lose more than that, and cut ones always do |

**Cost.** A sum that is out by more than eight rows' rounding has its wallets' balances of that asset read. Verifiers warn of each summed row in an earlier certificate, since the file does not say which rows were zero.

**Test.** `no_row_of_a_sum_loosens_the_rounding_of_another`.
