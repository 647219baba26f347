# Planning doubled with each chained subquery, and could not be stopped

**Found by** an independent test that followed up other tests' leads, run by a model.

**How it showed.** 40 CTEs, each reading the one before in `IN (select ...)`, have 3,550 bytes. A core was still busy with them
after the client had hung up, and after the time limit. 16 of them took 0.7 s.

**Cause.** After its analyser and around its optimiser, DataFusion checks every subquery. The check both walks into subqueries and
calls itself on each, so one that is n deep is checked 2 to the n times.

**Fix.** `plan/passes.rs` runs the rules itself. It gives DataFusion's check each subquery once, with those inside it emptied, and
looks for a stop before each rule. A limit on the depth would have been shorter, but would have refused chains that 0.3.0 answers.

**Cost.** Two short loops of DataFusion's are now ours to keep.

**Tests.** `a_chain_of_subqueries_is_planned_in_the_time_that_a_query_has`, with 40 hops of two kinds.
