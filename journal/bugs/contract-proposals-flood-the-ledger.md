# Proposals for the contract dictionary flooded the ledger

**Found by** [the run at full size](../full-size.md).

**How it showed.** 189 workers proposed the same contracts at once. 136 leases ran out with no fault, and the leader lost its place. Workers were then given turns, which was not tried again with so many.

**Cause of what remained.** On virtual time, 189 healthy workers made at most two requests a second. But turns went by a worker's place among those that are listed as up, and all others shared the last place.
With 136 listed as down, as an overloaded leader may list them, 138 requests came in one second. So overload switched its own remedy off.

**Fix.** Every node with the worker role has a turn, whatever its health.

**Cost.** The turns of nodes that are really down pass unused, so the dictionary grows more slowly then. Nothing waits for it.

**Test.** `hundreds_of_workers_propose_one_at_a_time_even_if_they_are_listed_as_down`. It runs the real proposers and state machine in one process. Real nodes were not run at that size.
