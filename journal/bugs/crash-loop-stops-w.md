# A node that exited at every start stayed up and writable

**Found by** an independent test of the core, run by a model.

**How it showed.** One of three nodes had a wrong chain ID, and a supervisor started it every half second. W stood for 60 s, and `status`
showed no problem.

**Cause.** Each start registered the node as up and writable, and sent a heartbeat before the silence was long enough to count. So
commits needed its copy, and chores fell to it.

**Fix.** After three processes in a row that the leader did not hear for 3 s, the node is held down, with the problem `exits soon after
each start`. A registration does not lift that, and nor does a new leader: only a process that lasts 3 s. Such a node's old views no
longer keep replaced files from being collected.

**Cost.** A sound node that is restarted that quickly comes up 3 s later.

**Test.** `writes_go_on_without_a_store_that_exits_at_every_start` and
`a_node_that_exits_at_every_start_stays_down_under_any_leader_until_a_process_lasts`.
