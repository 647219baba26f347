# As a container's first process, a node ignored SIGTERM

**Found by** an independent test of the operator's tools, run by a model.

**Cause.** A node is safe to kill at any moment, so it left signals to their default. The kernel applies no default to a namespace's first process.

**Fix.** A thread waits for SIGTERM and SIGINT, and exits with 128 and the signal's number, as a shell reports a process that they ended.

**Test.** `a_node_takes_the_signals_that_ask_it_to_stop`, which fails on 0.3.0. It needs no namespace, since an exit status shows that the node
took the signal itself.
