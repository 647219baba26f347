# Two voters that returned one after the other named a loss that was not real

**Found by** a test on a starved machine, which got one named loss more than it expected. No release has the bug.

**How it showed.** Of five nodes, n3 and n4 stop just after a question to n0. The others archive it and go on. Then n3 starts, and n4 a round later. `log` says for good that entries of n0 may be missing,
and `backup` exits 2. The archive has every entry.

**Cause.** A round drops the account of a stream that is whole. If a trace of the stream turns up later, such as a witness's mark, it gets a blank account that claims nothing. But a second trace was merged into that
account, which then said that bytes had counted and none was archived.

**Fix.** An account whose mark is final takes no other. For a stream that its writer ended, no mark says more than the last one anyway.

**A wrong guess.** The failing test loses entries on purpose, so I first took the extra loss for a true one, named by a witness whose mark was written late. That can happen, but I could not provoke it in 78 runs.
The test had failed in its longest case, with four further rounds, and this bug needs three. A batch that is saved late and deleted late gives the two traces. I cannot prove which of the two that run met, so both are closed.

**Test.** `witnesses_that_return_one_by_one_name_no_loss_of_a_stream_that_was_archived_meanwhile`.
