# A quarter's run cleared an invented row that had only been redated

**Found by** an independent test of clearing and packages, run by a model, before any release had the code.

**How it showed.** A run of the year found an invented row in the first quarter. The row was moved to April, and a run of the first quarter then cleared it in the register. The year's package was not touched.

**Cause.** A run was taken as a witness if it covered the row's old date. But a row with no movement can stand on any date.

**Fix.** Such a break is cleared only by a run that covers the whole period of the run that found it. A shorter run sets it aside.

**Cost.** A nightly job whose first day moves forward sets a deleted row aside, until one run covers the earlier period.

**Test.** `a_row_with_no_movement_is_cleared_only_by_a_run_of_all_the_period_in_which_it_was_found`. `a_run_of_transactions_clears_only_what_lies_within_it` had expected the fault, and now expects `set_aside`.
