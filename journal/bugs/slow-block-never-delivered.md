# A block that took over 30 s never arrived if there were two endpoints

**Found by** reasoning about the rule that leaves a long reply, and then shown in the simulation. It was known as K42.

**Cause.** A reply was left after 30 s whenever another endpoint was ready, though that one might be as slow, or lack the block.

**Fix.** A round sets such an endpoint aside and tries the others. If none gives the block, it asks again with 60 s. Each further overrun
doubles that for the endpoint's next round, up to 64 minutes (`ingest/src/source/round.rs`). So an endless reply is still left, and holds
a worker for a time in proportion to how long the block has been unobtainable. The tip never waits so: backfill gets its blocks later.

**What I first thought.** To wait without a limit once every endpoint had overrun. One endless reply would then keep a gap open long after
another endpoint was repaired.

**Cost.** Such a block takes minutes: its range is first tried as a stream, and is handed from worker to worker until the overseer's time for
it has doubled enough. One that needs over 60 s is listed as a gap meanwhile.

**Tests.** `a_block_that_takes_two_endpoints_40_seconds_each_is_delivered` and
`a_block_that_takes_the_honest_endpoint_minutes_is_delivered_beside_a_quick_one_that_lacks_it`. Both fail without the fix.
