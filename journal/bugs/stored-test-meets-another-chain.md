# The test of released data folders failed once, with no block certified

**Found by** a run of that test beside other tests on one machine.

**How it showed.** W was at 1151, and the next question got "no block is certified yet".

**Wrong guess.** A stale read after the upgrade, from a member that was still replaying its log. I read the path of confirmed reads, and found none.

**Cause.** The test gave the cluster a port that was free at that moment as its source, so that nothing could be fetched. Any other process
could then take the port. Simulated chains share one key, so another test's chain there is a second signed history, and the cluster rightly
disputes everything. A chain that I put on that port on purpose gave the same message.

**Fix.** `NoSource` binds the port and never listens.
