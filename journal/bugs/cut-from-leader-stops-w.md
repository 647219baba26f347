# A node that was cut from the leader alone did nothing

**Found by** an independent test of a record under faults, run by a model. Its script was lost, so the fault was made again from its name.

**How it showed.** A firewall cut the link between the leader and the only worker, which still reached the other two members. W stood for
all of 50 s, and `status` said that no worker was up. Where other workers were left W went on, but a member that was cut gave no watermark
within the second that it was allowed.

**Cause.** Heartbeats and requests had one way to the leader, and a leader with a majority has no reason to yield. A member mirrors the
ledger only while a leader answers it.

**Fix.** After 0.7 s with no answer, a node also sends its heartbeats through the members in turn, and its requests through the one that
brought an answer. A member forwards only what is meant for the leader that it knows, and only while that answers it directly. The direct
way is still tried, and its first answer ends the detour. A forwarded heartbeat counts for a node's health, and not for membership or for
the leader's test of whether it can be reached.

**Cost.** One more hop while a link is cut, and up to four more small calls a second from each node while there is no leader. The node stays
listed as up, so writes between it and the leader's store are handled as those over any other cut link are, which is slower than
listing it as down.

**Test.** `a_mirror_that_is_cut_from_the_leader_alone_takes_part_through_any_other_member` and
`a_member_that_is_cut_from_the_leader_alone_takes_part`.
