# One user's explanations held up everybody else's

**Found by** an independent audit of 0.7.0, run by a model.

**How it showed.** While a script had 200 explanations under way at each node, another fund's analyst waited for 17 to 20 s, and often got 503.

**Cause.** A node's writers waited in one queue, in the order of their arrival. By reading, the lease then went to whichever node heard first that it was free.

**Fix.** Users take turns at each node. A writer that has had to wait pauses for a random time before it asks for the lease, and that time shrinks each time that another node gets it.

In one run of the same load on a debug build, the other analyst waited 0.9 s at most.

**Cost.** An entry that has waited behind another pauses for 20 ms on average.

**Test.** `one_users_backlog_holds_up_another_for_one_entry`. No test in the project shows the fairness among nodes.
