# The `source` tests ran backfill at another priority than the product

**Found by** a model's reading of the project's record (K77).

**How it showed.** With five copies of the tests on two cores, backfill and upkeep had missed their deadline, so the rig raised them to the tip's priority.
That might have hidden work that starves for good.

**Cause.** The rig gave each goal a fixed time. Linux gives a nicer thread a smaller share of a core, never none, and a range that is taken from a slow worker gets
twice the time with the next. Real processes bore that out, on two cores that they shared with endless loops:

| Loops | Cluster | Result |
|---|---|---|
| 16 | Four nodes, 1M events, and then a wiped disk | Backfill and repair ended, and the scenario passed, in 93 s |
| 64 | Three nodes, 1M events | History was certified and indexed within 140 s, with three fenced commits |

**Fix.** The rig uses the product's threads again. Its waits [already follow progress](source-tests-fail-on-busy-cores.md).

**Tests.** All of `source`, which passed 14 times of 14 on 32 cores at load averages of 200 to 500. Held to two of those cores it passed four times of five. In the fifth, at a load of
about 1,000, `a_forking_tip_is_covered_as_it_settles_and_its_runs_stay_few` did not get down to four runs in 120 s, beside a chain of 100 blocks a second.
