# A slow name server kept a restarted node out

**Found by** an independent test of nodes among other systems, run by a model.

**How it showed.** With the first of two name servers down, every look-up took 5 s. A node that restarted then answered 503 until
that server was back.

**Cause.** Each new connection looked its host up within the call's own time limit, 2.5 s at most, and a late result was thrown
away.

**Fix.** A look-up runs on a thread of its own, one at a time for each name, and its result is kept. A new connection still asks
again, but uses the kept addresses if the look-up fails or has taken 200 ms.

**Cost.** While a name server is slow or down, a host that moves is dialled at its old address. Calls name their node, so no other
can take them.

**Test.** `a_node_is_reached_although_its_name_takes_longer_to_look_up_than_a_call_may` and
`a_name_is_followed_when_it_moves_and_kept_when_its_server_fails`.
