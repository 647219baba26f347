# With two zones of three full, a gap at the tip was listed late

**Found by** an independent test of the core, run by a model.

**How it showed.** Only two stores of one zone had room. A withheld event was listed after 44 s. With every disk full it was listed at once.

**Cause.** Ingest had its own test of whether a commit can succeed, from before there were zones. So the owner kept trying to store blocks, and their gaps failed with them.

**Fix.** That test is gone. The tip, backfill and upkeep ask the ledger's, `Nodes::can_commit`.

**Cost.** None.

**Test.** `gaps_in_history_and_at_the_tip_are_listed_while_the_stores_that_take_writes_are_too_few_or_in_one_zone`. Its first form drained the stores, which showed nothing: a drained zone is not needed for a commit.
