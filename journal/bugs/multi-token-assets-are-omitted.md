# ERC-1155 assets were in no balance and no warning

**Found by** a trial audit, run by a model.

**How it showed.** Books that left out 530 units agreed, with nothing flagged, once the token's ABI was registered.

**Cause.** Only ERC-20's, ERC-721's and wrapped tokens' events made a contract a token, and only a token's events count as unexplained.

**Fix.** [Every standard event that moves assets](../standard-events.md) does so now. The upgrade builds the index again.

**Tests.** `a_standard_event_that_is_in_no_balance_is_flagged_in_every_answer_with_or_without_an_abi`,
`a_replay_warns_of_standard_events_in_no_balance_and_refutes_a_count_that_hides_one`.
