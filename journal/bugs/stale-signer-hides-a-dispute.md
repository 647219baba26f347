# A stale signer hides a dispute

**Found by** an independent test of the fixes to endpoints and leases, run by a model.

**How it showed.** Of two signers, the first had a node that had stopped. Finalized blocks then changed from 101 on. The dispute began at 448 for good, and an orphaned transfer stayed certified at block 300.

**Cause.** [The newest checkpoint](second-signer-is-never-asked.md) came from any signer, and older ones from the first that answered. So the search for the lowest conflict saw only agreement. Before that fix there was no dispute at all.

**Options.** Asking every signer for every checkpoint would make a backfill wait for a silent one.

**Fix.** With several signers, the first answer is compared with the endpoint's own header. If they differ, all are asked, and a signer that fails then leaves the search open.
Among equally high newest checkpoints, one is drawn, so that two histories of one length show too.

**Cost.** One more call for each checkpoint, with several signers.

**Test.** `a_signer_that_stopped_on_another_history_does_not_hide_the_endpoints`.
