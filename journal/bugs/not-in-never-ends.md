# `NOT IN` over repeated values never ended

**Found by.** An independent test of SQL and its clients, run by a model, as a lead.

**How it showed.** `topic2 not in (select topic1 from events where topic1 is not null)` passed 25 s on 640,000 events, where PostgreSQL took 0.9 s.

**Cause.** DataFusion's hash join visits every matching pair, even where it is only asked whether there is one. So `IN` and `EXISTS` had the same fault.

**Options.** A `DISTINCT` in the plan would hold every key, add a shuffle to wide queries, and hide the join from the rules that pass its keys to a scan.

**Fix.** The side that is only searched drops rows which repeat an earlier one in all that the join reads. Each partition remembers 4 MiB of them and then starts again,
since a repeat that passes costs only time.

**Cost.** One more look-up in a hash table for each row of that side. It was not measured.

**Test.** `a_value_that_a_subquery_repeats_is_compared_once`.
