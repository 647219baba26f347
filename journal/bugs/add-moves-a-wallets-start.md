# `--add` moved a wallet's start to block 0

**Found by** an independent test of [an earlier fix](add-drops-earlier-ownership.md), run by a model.

**How it showed.** A fund owned a wallet from block 100 to 200, and from 300 to 400. A file with only `fund`, `wallet` and a `to_block` of 500 was imported with `--add`.
Both rows were replaced by one from block 0, so the fund's earlier balances gained a wallet that it had not owned.

**Cause.** An empty `from_block` is 0, which shares a block with every row of the wallet.

**Fix.** `--add` refuses a row from block 0 that would replace a later one. Keeping the old start would be a guess, since the wallet may have two, or be joining again.

**Test.** `a_balance_that_joins_or_leaves_names_its_wallets`.
