# A failed step of rotating credentials was skipped

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Step 1 could not write one node's keys. The next run took step 2, and the first node that was restarted was trusted by nobody.

**Cause.** Each step wrote the files that say which step is due, and then the nodes' keys. An earlier fix had only moved the reading of
configurations ahead.

**Fix.** Each step writes the keys first, and ends with the one write that makes the next step due. Step 1 has two files to write, so step 2
is due only once `ca.pem` has the next authority.

**Test.** `a_step_of_rotation_that_fails_is_taken_again` now fails each of the three steps. It fails on 0.3.0.

**What that missed** (`failed-sync-skips-rotation-step`, found by an independent check of a record under faults, run by a model). The last write's own sync can
fail after its rename. So can the printing, and the command can be killed between them. The step was then taken and the operator never told, so the next run
took the one after. Now a mark stands from a step's start until its instructions are printed, and a run that finds the mark of a finished step only prints them.
The test is `a_step_of_rotation_that_the_operator_was_not_told_of_is_not_passed_over`.
