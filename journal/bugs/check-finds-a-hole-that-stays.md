# `check` finds a hole in the record, and nothing mends it

**Found by** an independent test of the core under recorded load, run by a model.

**How it showed.** `check` named a missing entry of a bucket's record. A minute later it was still missing, changes were acknowledged, and `restore` failed.

**Cause.** The node that checked told only its caller. The leader reads eight entries every 30 s, and mends a flaw when it gets there.

**Fix.** The node commits the step that begins a mending. A leader whose snapshot is older than that step starts the record anew.

**Test.** `a_record_starts_anew_on_another_nodes_word_that_it_is_flawed`.
