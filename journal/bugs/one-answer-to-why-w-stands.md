# `status`, `gaps` and `wait` disagreed on why W stood

**Found by** a review of the code and an independent stress test, both run by a model.

**How it showed.** A development chain's clock was set back at block 200. `status` named that, but `gaps --check` exited 0, and `wait` ran to its timeout. In a dispute, refusals said to see `gaps`, which was empty.
With the source down or the disks full, neither `gaps` nor `wait` gave any reason.

**Cause.** Each had its own list of causes. `gaps` had only what workers report and what is lost. A fall in time between two segments and a dispute are faults of blocks that are stored, and storing a block clears its reports.

| Option | Why or why not |
|---|---|
| Keep such gaps in the ledger's state | A report on a stored block breaks an invariant, and ledgers that already have a dispute would lack it |
| Have `gaps --check` and `wait` exit 1 for any stall | The manual says that `wait` outlasts an outage, and `status --check` does that already |
| **Derive them from the state, in one place** | Nothing is stored |

**Fix.** `ledger/src/waiting/obstacles.rs` has the faults of blocks, which `gaps` lists, `status` and the metrics count, and `wait` and refusals name. `wait` also ends for blocks above W that have lost every copy.
`server/src/http/stall.rs` adds the faults of the cluster and the source. An empty list of gaps and a `wait` that times out give its words too.

**Cost.** `gaps --check` now exits 1 in a dispute, and the table `gaps` has a row for it.

**Test.** `a_fall_in_time_between_stored_segments_is_in_the_way_of_the_blocks_from_there_on`, `disputed_blocks_are_listed_once_and_in_their_place` and `the_lag_is_unknown_while_the_source_is_behind_or_down`.
