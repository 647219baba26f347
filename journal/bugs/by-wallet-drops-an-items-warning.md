# Balances by wallet dropped an item's warning

**Found by.** An independent test that followed up a review's leads, run by a model.

**How it showed.** One item's rows were marked `unexplained`, and no page counted its token.

**Cause.** A token whose balances cancel out is counted on the first page that has it. To know that, a page asked whether earlier wallets held the token, where the list was of one item.

**Fix.** It asks for what the list is of.

**Cost.** None.

**Test.** `intervals_and_pages_lose_no_warning`.
