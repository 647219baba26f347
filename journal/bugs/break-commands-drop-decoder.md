# The commands behind a break named no decoder version

**Found by** an independent test of the analyst's manual, run by a model.

**How it showed.** `reconcile --decoder-version 3` showed a chain balance of 700, and the command that it printed for that break listed no wallet.

**Cause.** The commands pinned the block, the funds and the tokens. That was enough until a decoder version could make a token `unread`.

**Fix.** They pin the decoder version too. A test of that fix noticed the same gap in the console, whose links from a break now warn of a new decoder version.
The first test also found that holdings.md did not say how an `unread` token's transfers are counted, and now it does.

**Cost.** None.

**Test.** `a_break_leads_to_its_movements_and_wallets`, and the console's "a link tells each version that changes balances".
