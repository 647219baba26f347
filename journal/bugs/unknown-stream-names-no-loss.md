# The query log named no loss for a stream that only its holders knew

**Found by** a test that failed on a stalled disk. The second and third cases were found by an independent test, run by a model.

**How it showed.**

1. The archive was late, a writer reached one other node, and both stopped. The log lacked the entry and named no loss.
2. In a cluster of three, both then lost their disks. The entry was gone for good and unnamed, since the rule asked that *every* disk be new.
3. A reader that could not reach the archive counted only silent nodes as doubtful, and not emptied ones. This one was seen only in the code.
4. The reverse: a spool that had missed its first round looked new, and a loss was named although the entry was shown.

**Cause.** An answer waited 0.25 s for its stream to become known, and then went anyway. And "new disk" was inferred from the absence of a note that a round sends afterwards, and may fail to send.

**Fix.** Two quorums that meet. An answer waits until the archive or a majority of the voters knows its stream, or it gets 503. A round names a loss unless it has read enough
voters to meet every majority. Each spool records when it was made, and each round lists those times, so a disk is new exactly if its time differs.

**Rejected.** Naming a loss whenever two nodes are silent needs no change to the writer, but raises an alarm for faults that the cluster is built to bear.
A majority of all spools, in place of the voters, would stop answers when many query nodes are down.

**What it costs.** The loss of most voters' disks at once now names a possible loss, where only the loss of all did. A new cluster writes one round to note its disks.

**Tests.** `no_answer_rests_on_a_stream_that_only_a_minority_knows_of`, `a_majority_that_may_hide_a_stream_is_named_until_one_of_its_disks_is_back` and
`two_silent_holders_are_named_until_one_returns` failed before the fix.
