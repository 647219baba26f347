# A chore waited for its one owner, even one that could not do it

**Found by** an independent test of the core, run by a model. Decoding and the query log's collection were found by reading the code.

**How it showed.** Segments had lost every copy, and one of three workers could not reach the chain. Its share was still lost after 70 s.

**Cause.** Restoring, decoding and merging fell to one worker, and the log's collection to one node, for as long as it was up.

**Fix.** One rule, `ledger::falls_to`: the owner keeps the chore, and for each period without progress the next node in line has a turn
beside it. In upkeep, progress is a change in the first chore of its kind that the owner has: 5 s for restoring and decoding, and 60 s
for merging. For the log it is a collection of the node's own spool, within 15 s of its having entries.

**Cost.** A chore that takes its owner longer than that may be done twice. Among many workers, the turn of one particular worker can be long in
coming. The holdings index and the locator still have fixed owners: without them answers are slower, not absent.

**Test.** `lost_blocks_are_fetched_again_whichever_worker_cannot_reach_the_chain`, `decoding_is_handed_on_only_while_its_owner_gets_no_further`
and `another_node_collects_if_the_collector_is_up_and_does_not`.
