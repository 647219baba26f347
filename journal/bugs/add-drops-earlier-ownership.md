# `--add` dropped the earlier times at which a fund owned a wallet

**Found by.** An independent test, run by a model.

**How it showed.** A fund owned a wallet from block 1000 to 2000, and again from 3000. To record that it had left at 5000, the manual said to import that row with `--add`.
The import also removed the row from 1000 to 2000, so the fund's balances at those blocks changed. The reply listed the row, but nobody expects `--add` to remove one.

**Cause.** The merge kept only the rows of wallets that the file did not name.

**Fix.** A row replaces only those of its wallet that share a block with it.

**Test.** "adding to a fund keeps the other times at which it owned a wallet", in `console/test/tools.test.js`.
