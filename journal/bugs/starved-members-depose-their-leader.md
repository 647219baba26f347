# Members that were starved of CPU deposed their leader

**Found by** a scenario of 408 nodes on 16 cores, which kept no leader for long before its first fault.

**How it showed.** We gave five nodes one core, a niceness of 10 and 35 busy loops beside them. In a minute they had five elections, and three leaders resigned as unanswered.

**Cause.** The waits for a sign of life were fixed, at 1 to 2 s. On such a machine a heartbeat and its answer each wait for a core several times.

**Fix.** A member measures how late its own timers are. It adds twenty times the third longest of its last nine delays, up to 10 s, to its calls to other members, to its wait before a campaign, and to the
silence after which it resigns. It goes only by its own timers, so a leader that alone is starved is replaced as before.

The same trial then had no election, and 3 of 108 reads failed, against 29 of 73. W stood in both, for want of CPU. Each figure is of one run.

**Cost.** On starved machines, a leader that has fallen silent is replaced up to 10 s later.

**Left.** The scenario of 408 nodes has not run again. Nodes are still listed as down after a fixed time, and a question waits a fixed 4 s.

**Test.** `members_that_are_all_starved_of_cpu_wait_longer_for_their_leader`.
