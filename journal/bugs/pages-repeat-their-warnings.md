# Pages of movements and of balances by wallet repeated their warnings

**Found by** an independent test of earlier testers' leads, run by a model.

**How it showed.** Four pages each said that 3 unexplained events name the wallets, which adds up to 12. One marked token was counted
on three pages.

**Cause.** Every page was given the subject's whole `wallet_events`, and counted the tokens of its own rows. In these two lists a token
has rows on many pages. The command line made up for both by itself, and the model test expected the repeats.

**Fix.** The first page has the `wallet_events`. A cursor cannot hold the tokens seen so far, which may be thousands, so a page works out which are new:

- In movements, a token is new if the index has no row of it since the period's start. Rows of joining or leaving may add up to nothing
  in a sum, and only then are they read singly.
- By wallet, the first page counts the marked tokens that the fund holds. A token whose wallets' balances cancel out is counted on
  the first page that has it, which looks it up in the earlier wallets.

The command line and the console add the pages up. SQL's `movements` still gives every row the whole counts.

**Cost.** A later page of movements that has a marked token reads the period's sums, in place of the balances for the warnings. A page
by wallet may look up every earlier wallet for a marked token whose balances cancel out. A program that took `wallet_events` from the
last page must take the sum.

**Tests.** `the_warnings_of_pages_of_movements_and_of_wallets_add_up`. The model test's check of each page of movements is now one of their sum.
