# A user whose first request was late lost the connection to another's flood

**Found by** `no_analyst_can_take_a_node_with_few_descriptors_from_the_others`, once, on a machine with far more work than cores.

**How it showed.** While one analyst opened 1,100 connections, both of another's questions to that node got no reply. The error that was kept is "connection closed before message completed".

**Cause.** It was found by reading, and the failure was not repeated. A connection is a stranger's until its first request is read, and strangers' that were a second old were closed before those of the user who crowded the node.
A starved client or node takes longer than that second. Also, a connection that had been chosen was closed even if its request had begun meanwhile. The log does not tell which of the two happened.

**Fix.** While a user who crowds the node has idle connections, no others are closed. A chosen connection first reads what has arrived, and stays if that is a user's request.

**Cost.** Among a flood of strangers, a user with over a quarter of the connections loses idle ones first.

**What is left.** If silent connections fill a node, one whose first request is over a second late cannot be told from them.

**Tests.** `a_user_who_crowds_the_node_loses_connections_before_others_and_before_those_not_yet_read`, which used to expect the old order, and `a_connection_whose_request_begins_as_it_is_evicted_stays`.
