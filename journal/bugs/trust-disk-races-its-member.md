# `trust-disk` raced the member that it was meant for

**Found by** CI, where `a_copy_is_trusted_only_if_the_operator_accepts_the_loss` failed once. It had passed in every run on the work machine.

**How it showed.** `trust-disk --accept-loss` on a member that had just started failed with "No such file or directory".

**Cause.** The command and the running member both write the note that tells a folder from its copies, from two processes and with nothing between them.
`durable::write` removes what looks like a crashed write to the same file, so one of two at once fails. Reading the code showed two worse orders. A starting
member could write "copy" over the operator's word, and then wait on. And a reader could see the old note after its anchor had gone, and call sound files a copy.

**Wrong guess.** That the test was at fault for touching the files of a running member. The manual tells operators to do just that.

**Fix.** Each step that reads or writes the note holds a lock on the folder (`origin::lock`).

**Cost.** A `trust-disk` that is paused inside such a step keeps its member from renewing the note, or from starting, until it goes on or ends.

**Test.** `an_operator_and_a_running_member_may_adopt_the_files_at_once`, which failed at its first run without the lock.
