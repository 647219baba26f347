# A wide join with limited balances lost transfers

**Found by.** An independent test of SQL against PostgreSQL, run by a model.

**How it showed.** A token with 44,553 transfers had 0 in about 7 answers of 10.

**Cause.** A wide query runs the small side of a join once to narrow its scan, and again for the join. A limit over the balance
functions [took other rows the second time](limit-over-balances-picks-any-rows.md).

**Fix.** That bug's. Keeping the small side's rows from the first run was not tried: it would mend this join, and leave the answer
different from run to run.

**Cost.** None of its own.

**Test.** `the_rows_that_a_limit_takes_meet_all_their_matches`, which is generated, and was seen to fail.
