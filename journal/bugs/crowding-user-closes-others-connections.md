# One user's many connections made a node close another's

**Found by** running the project's tests again and again on a busy machine.

**How it showed.** In `no_analyst_can_take_a_node_with_few_descriptors_from_the_others`, one analyst asks on 1,100 connections of a node
that has room for 250. In some runs the other analyst got "connection closed before message completed".

**Cause.** A full node closes idle connections, and did not ask whose they were. Such a flood renews all within a second, and
among new ones those with no valid token went first. That includes each whose first request has not been read yet. A connection between two
requests could go too, just as its client sent the next.

**Wrong guess.** That a new order of closing was enough. The test still failed: a connection whose request was refused on arrival, or had
not reached its handler, counted as a stranger's.

**Fix.** A connection is its user's as soon as a valid token is read. While strangers have old idle connections, or a user with more than a
quarter of all has idle ones, the node closes no others.

**Not fixed.** If every idle connection is new and unread, the oldest of them go, as they must in a flood of silent strangers.

**Cost.** On a full node, such a user's pool loses a recently used connection before another user loses a long idle one.

**Tests.** `a_user_who_crowds_the_node_loses_connections_before_others_and_before_those_not_yet_read`, and the one above.
