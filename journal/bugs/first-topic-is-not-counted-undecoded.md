# An undecoded event with the wallet in its first topic was not counted

**Found by** an independent test of holdings, run by a model.

**How it showed.** An anonymous event had a wallet as its only topic. It was in `undecoded`, but the wallet's answer said
`undecoded.wallet_events: 0`, and had no warning at all, since the contract was no token.

**Cause.** The two places that pick an undecoded event's parties, in sealing and in a scan, began at the second topic. The model
that the tests compare with did the same.

**Fix.** Both take every topic. The locator needed nothing: it already had a padded first topic as a key, for the unexplained events.
The stored index files of 0.3.0 hold counts by the old rule, and nothing in them says which are short. So the ledger drops the whole
holdings index when a request of this version first follows one of 0.3.0, and the workers build it again.

**A wrong turn.** I first kept "the last request was 0.3.0's" beside the state, in the type that is stored. A mirror copies the bare
state, so one that had done so just before the upgrade's first request would have kept files that the members dropped. It is now in the state.

**Cost.** The holdings index is built again after the upgrade. Until then questions about holdings may wait or get `not_ready`.

**Tests.** `an_undecoded_event_counts_for_the_wallet_in_its_first_topic` (a segment's file, a patch and a located scan), and
`the_holdings_index_of_0_3_is_dropped_once_wherever_a_snapshot_stands`.
