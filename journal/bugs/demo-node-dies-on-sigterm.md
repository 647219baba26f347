# A demo's node died at once on SIGTERM

**Found by** an independent test of the clients, run by a model.

**How it showed.** Open transactions and exports were cut, and the node logged no stop. So any test that stopped a demo's node in good order had tested a kill.

**Cause.** A server blocks SIGTERM and waits for it on a thread of its own. A demo's child had started another thread before that, to watch its parent, and the kernel gave the signal to that one.

**Fix.** That thread starts with every signal blocked.

**Test.** `the_demo_certifies_its_chain_and_resumes` now commits a transaction after SIGTERM.
