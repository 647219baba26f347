# The first example of Ethereum failed when it was pasted

**Found by** an independent test, run by a model.

**How it showed.** `anvil &` and `ledgerproof demo --rpc URL &` were run with no pause between. The demo ended with "cannot find out the chain's ID".
With a second between them it worked.

**Cause.** A new signer's key needs the chain's ID, which was asked for once. The tests all waited for anvil to listen.

**Fix.** If the signer has one endpoint, on this machine, a new demo says that it is waiting for it. Any other endpoint that is unreachable is still an error.

**Test.** `a_demo_waits_for_an_anvil_that_is_still_starting`.
