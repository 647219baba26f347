# One client's package and listings named other clients

**Found by** an independent test of the audit features of 0.7.0, run by a model, and another that followed up the leads of a review.

**How it showed.** A limited analyst named a file's other funds in `--ignore-text`, as the manual says. Those names were then in the signed page, and in other limited analysts' listings. And whoever saved under a name that another client's register had in other letter case was shown that spelling, which confirmed the guess.

**Cause.** A run's options were shown whole. A register kept the spelling of its first run, whatever that run's funds were.

**Fix.** Only options with a fixed set of values are shown to limited users and in packages. Of any other, only the name is. That holds even for a package of all the run's funds, since a file may name clients that were not compared. Each fund's breaks have the spelling of that fund's first run.

**Cost.** A package no longer says which sheet or columns were read. A register's name is still shown to all who may see one of its funds, since they need it to list their breaks.

**Test.** `nothing_that_was_typed_for_one_client_reaches_anothers_analyst_or_package`.
