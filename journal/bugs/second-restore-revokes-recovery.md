# A second restore replaced the first one's admin

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The token of `recovery` got 401 after a second restore, though old tokens are promised to work.

**Cause.** `restore` always wrote its new admin under that name, over any user who had it.

**Fix.** It takes the first free name of `recovery`, `recovery-2` and so on.

**Test.** `a_second_restore_keeps_the_admin_of_the_first`, which fails on 0.3.0.
