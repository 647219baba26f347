# An owner that got no blocks kept the tip

**Found by** an independent test of a record under faults, run by a model. Its script was lost, and I reproduced it in the simulation.

**How it showed.** The owner's endpoint served headers and no blocks, while another worker's served both. W stood until a second checkpoint
handed the blocks to backfill.

**Cause.** An owner gave the tip up only if it had no branch, and headers make a branch.

**Fix.** It also gives up after failing for 4 s to get the lowest block that it wants. For 30 s it then lets the others go first. Without that,
two such workers would pass the tip between them and never to a third.

**Cost.** While no worker can get a block at the tip, the tip changes hands: every 4 s until each has tried, and then about every 30 s. A new
owner takes up to 0.5 s longer to start if all have lately given up.

**Test.** `the_tip_goes_to_the_one_worker_whose_endpoint_serves_its_blocks`, with empty replies, errors and silence. It fails without the fix.
