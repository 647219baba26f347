# A test of repair failed on a busy machine

**Found by** the full run of the tests, at a load of 250 on 32 cores.

**How it showed.** `a_node_that_stays_down_is_replaced_in_its_zone…` found a dead node's copy remade in zone a, not in b. With 90 runs at once on one
core, five failed so.

**Cause.** By reading: a store that is silent past a parcel's patience is the last choice for 60 s. Repair then makes the third copy in another zone,
which is right, and moves it afterwards. The test looked at the moment of the third copy, so it rested on a time that a busy machine can miss.

**Fix.** In the test. It waits for the copy to be in the dead node's zone. That the first choice is that zone, and that no copy is made twice, is
held on virtual time by `the_copies_of_a_dead_node_are_made_once_each_and_spread_out`.
