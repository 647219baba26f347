# An import removed wallets without a word, and a fund could not be removed

**Found by.** A trial audit of 0.4.0, run by a model.

**How it showed.** A file with one new wallet for a fund dropped that fund's other wallets, and the reply did not say so. A fund that was imported under a misspelt name stayed in the list for good.

**Cause.** An import redefines the funds that it names, and nothing else could change the list.

**Fix.** The reply lists the rows that were added and removed. `--dry-run` shows them beforehand, and `--add` keeps the other wallets. `--add` is merged on the node, and is safe only because a change
is refused if another has had its fund since. `funds remove` makes a version without the fund. A fund with no wallets would not have done, since it would still be listed and certified as holding nothing.
To the index, a removed fund is a definition that has been replaced, so nothing there changed.

**Test.** Those on imports and removal in `console/test/tools.test.js`, `a_removed_fund_is_in_the_versions_before…` and `a_fund_that_is_removed_and_comes_back…`.
