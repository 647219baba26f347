# Runs that no merge can take counted as too many

**Found by** a review of 0.7.0's code, run by a model. The third fault below showed when we put the cap on a merge into the test of a year's tip. None has been seen on a cluster, since none has had over 11 billion events.

**How it showed.** The zero address fills a run at about a billion events, so 100 billion leave a hundred runs.

- From 20 runs on, merges were always urgent. They never rested, and took all worker cores from questions.
- From 33 on, a large new fund waited until no family had a backlog. So it waited for a new ABI, and for each large merge of the tip.
- Runs of an eighth to a third of the cap were never merged once there were eight. A merge of eight was worth it and did not fit, which kept the rule for three from applying. In a simulated year of the tip, 1,309 runs piled up.

**Cause.** Three rules counted runs, and took it that a merge could always make them fewer.

**Fix.** They count only the runs that are not *full*, which one function decides. A job waits only for its own family. A merge that does not fit no longer keeps a smaller one from being planned. That year now leaves 319 runs, or 174 with a larger cap, and at most 19 that are not full.

**Cost.** The tip's legs are merged 3.7 times in that year, in place of 2.8. A wallet is still sought in one run for each billion events.

**Tests.** `full_runs_do_not_keep_merges_from_resting`, `new_funds_among_full_runs_wait_neither_for_another_family_nor_for_a_merge_that_gains_them_little` and `a_year_of_the_tip_leaves_few_runs_that_are_not_full`.

## What is left

**The fund of a million wallets.** At 11 billion events it took 99.5 s beside a new ABI. That cluster had about 13 full runs, so it waited for the ABI only if the tip had added 20 more, which is unlikely.
By reading, its time is that of a chain with few links at work. One job samples and surveys a million wallets. Three jobs of 384 MB then each seek all of them, look back for their dips and write six files, on three of 96 nodes, whose cores also decode for the ABI.
More parts would shorten the writing, and multiply the seeks. We did not measure either, and changed nothing. That run also had [the unbounded look back](suspects-look-back-through-hot-wallets.md), which has been fixed since.

**A shard that exceeds a small worker's memory.** The cap should follow the smallest worker's memory. But every node works out the backlog, and none knows another's memory. If only the planner had a lower cap, the others would count merges as owed for ever. So the ledger must first list each worker's memory.
