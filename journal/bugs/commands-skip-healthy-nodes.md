# A command said that healthy nodes had timed out

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** With the first nodes in `--url` cut off from the quorum, a command failed, and listed the healthy ones as timed out.

**Cause.** The probes of the other nodes were not polled while one node was being asked. When it refused some seconds later, their time had run out.

**Fix.** Each probe is a task. From reading the same code: a proxy's 500, 408 or 52x counted as the cluster's refusal. Any such status without
a node's error code now counts as no reply.

**Cost.** None known.

**Test.** `a_slow_refusal_by_one_node_does_not_make_the_command_pass_over_a_healthy_one` and `a_failure_that_a_proxy_words_makes_the_command_ask_again`.
