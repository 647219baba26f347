# Later bytes hid how long a change had waited

**Found by** an independent test of the fixes to ingest, restores and copies, run by a model. No release has the check that it got past.

**How it showed.** A change that made an admin waited in a paused node, and the user was removed elsewhere. An HTTP/2 ping or a pipelined request reached
the connection, the node woke, and the user was an admin again.

**Cause.** [The fence](paused-node-applies-unread-change.md) took the age of the socket's newest byte for that of the request.

**Fix.** That age is used only if one segment waits. Several are taken to be as old as they can be (`http/arrival.rs`): as the connection, if it waited to be
accepted, or else as the node's last stall, but no older than the last read that emptied the socket. A timer on the runtime that reads the sockets shows stalls of 0.1 s or more.

**Cost.** A sound change gets 503 once if it reaches a stalled node in several segments, and its subject was changed earlier in that stall. Nothing tells it from
one that waited. The timer wakes 40 times a second, and each read of a socket takes one more system call.

**Test.** `a_change_that_waited_in_a_paused_node_undoes_no_later_one_though_it_names_no_revision`, with a new connection and one in use.
