# Open faults of the new pacing

**Found by** an independent test of limited endpoints, run by a model on [the new pacing](../pacing-an-endpoint.md). No fix has been tried for these.

| How it showed | Cause | Test |
|---|---|---|
| With two endpoints of 1,200 calls a minute and a block of 1,500 single receipts, W stood for the 330 s that were watched, and the block was listed as missing. One such endpoint got through in 255 s | A reply is left after 30 s while another endpoint is ready, and the tip never gets more time. The simulation shows the gap, but the run itself was not traced | `known_issue_a_new_block_that_takes_each_of_two_endpoints_a_minute_is_listed_as_a_gap` |
| After 15 s of status 502, the tip took 5 to 28 s to catch up, where it had taken 4 s | The idle polls before the outage are taken for the endpoint's limit | `known_issue_a_short_outage_is_taken_for_a_limit_on_the_rate` |
| `balances` gave its 503 after 180 s and not 11 s when a quota ended in the middle | A caller's first answer raises its patience to three minutes | `known_issue_a_question_waits_for_minutes_if_a_quota_ends_after_its_first_answers` |
| Beside an endpoint that replied 502, a gap took 17 s to be listed. It had taken 73 s, and the target is 5 s | Probably that each request to the resting endpoint is tried for 10 s | `known_issue_each_caller_waits_anew_for_an_endpoint_that_has_long_refused_everything` |
| A replay still ran 400 s after its endpoint's last answer | By reading, `evidence/src/replay.rs` turns the error into text before it looks at its type, and so makes all six attempts | None |
