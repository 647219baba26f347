# A list of one token counted the unexplained events of all

**Found by.** A review of the console, run by a model.

**How it showed.** With `token`, holdings and statements counted that token's unexplained events. Movements and balances by wallet counted the whole fund's, so
the tabs of one token gave different warnings.

**Cause.** Those two lists took their count from the whole fund's balances, and their test expected it.

**Fix.** They take it from the one token's balance, as holdings do.

**Test.** `the_warnings_of_pages_of_movements_and_of_wallets_add_up`.
