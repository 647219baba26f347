# A host's second address was not tried while its first was silent

**Found by** an independent test of nodes among other systems, run by a model.

**How it showed.** Hosts had an IPv6 and an IPv4 address, and the network dropped IPv6. A restarted node never reached the others.

**Cause.** Addresses were tried one after another, and the first could use up the whole time limit.

**Fix.** After 100 ms of silence the next address is tried beside the first, and the first to accept is used.

**Cost.** A new connection takes 100 ms longer for each silent address.

**Test.** `a_node_is_reached_although_the_first_of_its_addresses_is_silent`.
