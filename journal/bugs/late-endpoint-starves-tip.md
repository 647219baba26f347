# A late endpoint kept the tip from being followed

**Found by** an independent test of a record under faults, run by a model. Only its name for the stall was kept, so I looked for faults that
fit the name. The simulation shows two, and I cannot tell whether either is the one that it saw.

**Causes.** A new owner gave the tip up after 2 s with no branch, and a branch takes two replies. With a latency of over 1 s no owner ever
got one, and W moved only through backfill, at every second checkpoint. Also, the owner committed nothing until all the blocks of its branch
had come or failed, so a liar that spun out made-up blocks held back the true ones below them.

**Fix.** An owner waits 6 s for an endpoint that has neither answered nor failed, and 64 s if it has lately given up or knows its
endpoints to be slow, in which case it lets the other workers go first. Blocks that have arrived are committed once the next is 2 s late. An endpoint that has overrun 30 s is asked last, and only once.

On three real nodes with a latency of 1.2 s, no tip block was stored in 40 s. After the fix the tip is followed.

**What I first got wrong.** The longer wait ended when the last endpoint was heard, before its branch was looked at. The owner so gave up
at the very moment at which it could have begun.

**What remains.** A liar that spins out its blocks still costs the tip up to 30 s at a time. That is by reasoning.

**Tests.** `the_tip_is_followed_although_the_only_endpoint_takes_seconds_over_each_reply`, `many_workers_do_not_pass_the_tip_round_for_ever_if_their_endpoint_is_slow` and
`true_blocks_are_stored_while_a_liar_spins_out_those_that_it_has_made_up_above_them`. All fail without the fix.
