# An entry on two silent nodes was neither shown nor named

**Found by** CI on a machine with a load of 150 to 250, in `two_silent_holders_are_named_until_one_returns`. It was never released.

**How it showed.** A node answered a question that only it and one other node held, and both stopped at once. The log had neither the entry nor a loss. The entry came back with either node, but would have gone unnoticed with both disks.

**Cause.** Only a stream that followed 3 s of quiet made its answers wait for its mark. When a holder fails, the writer opens another stream with the same lines, and by then it is no longer quiet.
If the line counted in that stream first, the answer raced with the mark, and no third node knew of the stream. The stream that follows a round had the same gap.

**Fix.** The first answers of every stream wait for its mark, for at most 0.25 s and not while the archive is late. The flag that told streams apart is gone.

| Option | Why not |
|---|---|
| A stream inherits the wait from the one that it replaces | A busy node whose holder fails keeps the gap, and so does every node after a round |
| Name a loss whenever two nodes are silent | `backup` would fail for nodes that had answered nothing |

**Cost.** A busy node's answers wait for one write to the archive after each round, so about every 20 s, and when a holder is replaced. This was not measured.

**What it leaves.** While the archive is late, the other nodes are told of a new stream without a wait, and a writer that is cut off from them too leaves no sign.

**Tests.** `a_stream_that_replaces_another_waits_for_its_mark_too`. With 120 copies at once on four cores, the test that found it failed 9 of 1,500 runs before the fix, and none of 3,782 after it.
