# A node that was behind could be sent whole states for ever

**Found by** independent tests of the ledger among many nodes and of public reports, run by models, and by a review. Only the first of these three was seen in a run.

| Cause | Fix | Test |
|---|---|---|
| A relay keeps 2,048 requests, and sent its whole state to a mirror that needed earlier ones, which the member had | A ticket says what the member would have sent. A relay that lacks the requests ends the feed | `a_relay_sends_no_whole_state_to_a_mirror_whose_member_has_the_requests` |
| A member keeps 30,000 requests. A snapshot that took longer to arrive than those to commit was stale, and so was the next | It keeps all requests after a snapshot that it has sent, until they outweigh both 64 MiB and that snapshot | `the_requests_after_a_snapshot_are_kept_while_it_is_on_its_way_unless_they_outweigh_it` |
| The same among members, with 10,000 entries | The leader purges its log itself, and keeps up to 300,000 entries for a member that answers and lacks them | `what_an_answering_member_lacks_is_kept_within_a_bound` |

So a node gains on the ledger as long as its link carries more bytes than the ledger commits.

**Cost.** A leader's log can reach its limit of 256 MiB more often. A mirror that wakes far behind may replay requests where a snapshot would have been quicker.

**Not run.** The last two have unit tests only. No snapshot was sent over a narrow link for as long as it takes to commit so many entries.

**A fourth cause.** An independent test of these fixes on narrow links, run by a model, still saw a snapshot begun again for ever: at 256 kbit/s, and at 2 Mbit/s with an outage of one second in ten. A mirror dropped all its pieces after 0.7 s without a whole one of 32 KiB. Its patience doubled at each break, but every piece took a tenth off again.
Now only a whole message takes that off, and a mirror that has left one feed [waits out a silence for as long as its message has taken so far](../mirrors-go-by-progress.md). The test is `a_mirror_gets_a_snapshot_that_takes_longer_than_the_time_between_outages`.
