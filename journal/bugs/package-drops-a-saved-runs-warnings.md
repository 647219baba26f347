# A package left out the warnings of its saved runs

**Found by** an independent test of the latest fixes, run by a model.

**How it showed.** A wallet left a fund below zero. The reconciliation of transactions warned of that and was saved, and the period's default package had no warning at all.

**Cause.** A register kept only the warnings about differences that were set aside. The others reached a package only if its certificates happened to have them too. So it also dropped those of rows matched without a hash or as a net amount, of summed and shared wallets, of an accepted threshold, and of marked tokens that the fund no longer holds.

**Fix.** A run keeps each of those lines with the funds that it is about. A package warns of those of its own funds' last runs, and its page shows them for earlier runs too. They have no counts, since the reply's counts are of all funds together, and one client's package must say nothing of another.

A last run of transactions that 0.7.0 saved has kept none, so its package says that. One of balances does not: the certificates have its warnings about the chain, and the page has its policy and whether it compared by wallet.

**Cost.** Each warning takes the names of its funds in the register. A warning that a certificate has too is now given twice.

**Test.** `each_warning_of_a_saved_run_is_in_the_package_of_the_fund_that_it_is_about`.
