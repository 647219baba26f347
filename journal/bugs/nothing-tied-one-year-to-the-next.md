# Nothing tied one year to the next

**Found by.** A trial of 0.6.0 as an auditor, run by a model.

**How it showed.** A wallet was dropped from a fund between two closes. One package closed at 10.68 million, the next opened at 4.68 million, and `verify` accepted both with no word of it.

**Cause.** Each period pins its own lists, so both were right by their own terms. Only `period diff` compared them, and that needs the cluster.

**Fix.** A package compares the closing balances of the period before with the same block under its own lists. It shows each difference and the corrections behind it, and has `openings.csv` if there is any.
Both verifiers warn of that file. They also compare the certificates of one fund that they are given, by opening balances and by wallets, which needs no trust in the cluster and works for packages of 0.6.0.

**Why a warning.** A restatement is proper, and both files are valid. A rejection would also fail pairs of packages that users have already handed over.

**Test.** `a_package_and_verify_show_each_opening_that_is_not_the_last_closing`.
