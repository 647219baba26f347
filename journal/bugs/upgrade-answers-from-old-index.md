# The first answers after an upgrade came from 0.3.0's index

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** Clients went on asking through an upgrade. The first certified answers said `undecoded.wallet_events: 0`, and later ones 40, for the same
block and versions. No amount was wrong.

**Cause.** The old index is dropped by this version's first request. A read could be confirmed before that, since the wait for it knew only of 0.2.0.

**Fix.** A confirmed read waits for a state that this version has made.

**Cost.** None: each node registers as it starts.

**Test.** `a_read_after_an_upgrade_gets_no_view_that_still_has_the_index_of_0_3`.
