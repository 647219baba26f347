# Resolving a conflict deleted the ledger that was not chosen

**Found by** a comparison of the promises of 0.3.0 and 0.5.0, by a model.

**How it showed.** After `resolve-conflict --keep`, each other member removed its log and snapshot as it joined. Those could be the only copy of acknowledged imports, so an admin who chose wrongly had nothing to go back to.
0.3.0 had kept them. The manual of 0.5.0 told the admin to copy them first.

**Cause.** Since [the record](../record.md), a member clears its folder whenever it joins a later generation, because the record has all that counts of it. After a conflict that is not so.

**Options.** To keep the folder at every new generation would add a copy at each cold start. To tell a choice by the jump of 4,096 generations would rest on how many the other history had.

**Fix.** The record's head already names the generation of the last choice. A member whose log is from before that moves its folder to `raft.discarded.N`, as it does with a damaged one.

**Cost.** Each member keeps one more copy of its ledger for each conflict, until an admin deletes it.

**Test.** `a_ledger_that_is_given_up_stays_on_its_disk`, which puts the folder back and finds the lost change in it.
