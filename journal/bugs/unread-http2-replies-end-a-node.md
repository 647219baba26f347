# Unread HTTP/2 replies ended a node

**Found by** an independent test of the clients under real memory limits, run by a model.

**How it showed.** A stalled client had 200 replies of 240 KB on each connection. Others got 503 from about 65 connections on, and a node of 5 GiB ended at 84.

**Cause.** A reply's charge ended with its body, which the connection drops once it has the last part. HTTP/2 buffers that part for each stream, and the part keeps the whole reply in memory.
Reading found a second gap. Lists were charged, but never refused for what their user held, so about 30 unread lists of 200,000 funds gave other users 503.

**Fix.** Each part carries the reply's charge, which ends when the connection has written them all. A list of over 64 KiB is refused once its user's share is full.
A limit on streams was rejected: it would have to be tiny to matter with thousands of connections, and would charge nobody.

**Cost.** One small allocation for each part. A large reply of one part now keeps its turn while it is written, for up to a second, as longer ones did.

The stalled client now opens 300 connections and the node has 1 GiB, though partly because those turns slow it down.

**Tests.** `a_reply_is_charged_for_as_long_as_its_connection_keeps_any_part` and `a_large_list_is_refused_only_to_a_user_whose_own_share_is_full`.
