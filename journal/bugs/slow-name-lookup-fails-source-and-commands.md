# A slow name server failed commands and held up a source

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With the first of two name servers down, each look-up took 5 s. `status`, `backup` and `users add` said "no node
could answer". With a source given by name, W lagged by up to 32 s again and again.

**Cause.** [The fix for calls between nodes](slow-name-lookup-cuts-node-off.md) did not cover the HTTP clients. They looked a name up
for each new connection, within the 3 s or 2 s for which the other side may be silent.

**Fix.** Both use the same look-ups as those calls. The command line waits for a node's first look-up before it starts the clock. A
source does not, so that a name with no answer cannot hold up workers that other endpoints could serve: it counts as silent until
that look-up has ended.

**Cost.** While a name server is slow or down, a source that moves is dialled at its old address. Nothing that a source says is trusted.

**Test.** `an_endpoint_is_reached_although_its_name_takes_longer_to_look_up_than_it_may_be_silent` and
`a_node_is_asked_although_its_name_takes_longer_to_look_up_than_it_may_be_silent`.
