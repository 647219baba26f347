# In a dispute, a late checkpoint was never asked for

**Found by.** An independent test of the fixes to files and evidence, run by a model.

**How it showed.** A checkpoint was missed, and a higher one was then disputed. The 64 blocks under the first were answered
as certified, but their certificates stayed `unavailable` after an endpoint served it.

**Cause.** The watcher sought missing checkpoints only while there was no conflict. It also sought old ones only when a new
one came, which on a halted chain is never.

**Fix.** It asks for all that are below the dispute, and for old ones at least every 10 s.

**Cost.** One request to each endpoint every 10 s for each missing checkpoint, while the chain stands still.

**Test.** `a_late_checkpoint_is_taken_while_a_higher_one_is_in_dispute`, seen to fail. The halted chain has no test of its
own.
