# `trust-disk` did nothing if the node was restarted at once

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Three of five voters were stopped. `trust-disk` and a restart of one survivor followed immediately, and the cluster stayed without a quorum until both were repeated.

**Cause.** A member reports that it has a leader for 0.6 s after its last contact, and a leader without a quorum calls its followers for 2 s more. The restarted member believed
the other survivor, joined the dead generation, and removed the mark. A running member could drop its mark on the same old news.

**Options.** Keeping the mark after joining is not enough, since only a waiting member acts on it. Leaving again while it is there could cost a slow but sound cluster one new member
after another. A pause at the start would rest on timing.

**Fix.** A member that has the mark joins, or drops it, only after a leader has confirmed a read with a quorum, which is asked for once the mark has been seen. It also joins a generation that has a seat for it.

**Cost.** One call, and only while the mark is there.

**Test.** `the_operators_word_holds_beside_a_survivor_that_has_yet_to_miss_the_others`.
