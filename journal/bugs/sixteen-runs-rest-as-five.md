# A test of merges failed by chance

**Found by** a full run of the checks (K275).

**How it showed.** `backfill_waits_for_memory_rather_than_read_its_legs_again…` never got under five runs. Either a merge had stalled, or the count depends on the order of merges.

**Cause.** It is the order. Runs are merged only if that triples the largest of them, and the test merges while runs still arrive. A copy that printed its runs once no merge was due or under way ran 120 times, eight at once on three cores:

| Runs left | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Times | 2 | 38 | 53 | 25 | 2 |

Both fives were 1, 1, 4, 4 and 6 segments, of which no merge triples the largest. None stalled.

**Fix.** The test was wrong. It now waits until no merge is due or under way, however small, which a stall would never reach. It then holds the sizes to the rule. It passed 150 times of 150.
A second test keeps an exact count: sixteen runs that are all there when merging begins become one.

**Tests.** That one, and `runs_that_are_all_there_when_merging_begins_become_one`.
