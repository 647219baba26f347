# `check` passed although the stores' copies of the query log were damaged

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With every such copy damaged, it exited 0 and all its counts were 0. It made the copies again, so nobody heard of the disks.

**Cause.** A store left a damaged copy out of its listing, where it looked like one that had never been there.

**Fix.** The listing names it. `check` counts the copies that it read, names each store with damaged ones, and fails. The store removes such a copy, or one whose replacement went to another store would fail every later check.
An absent copy is counted as `recopied` and is no fault, since that also follows any store's outage.

**Cost.** None.

**Test.** `a_check_fails_once_for_damaged_copies_on_the_stores_and_names_those`.
