# One analyst's abandoned questions made others' large funds `not_ready`

**Found by** an independent test of 0.7.0 under load, run by a model.

**How it showed.** An analyst asked about hundreds of earlier versions of a large fund, and hung up after half a second each time. Most questions of other analysts about another large fund were refused.

**Cause.** Each question left a direct sum running, with no owner. At 256 of those, nobody's could begin. Below that, their reads stood before everybody's in the holders' queues. A question about emitters also left a task behind, with no limit at all.

**Fix.** Such work needs [a permit of its user](../owners-and-memory.md), who may have four long sums at once. It stops when nobody has asked for it for 30 s. Calls for legs name their user, and users take turns on each holder, for large windows and for giants' shards.

**Cost.** One user's fifth large fund without stored sums waits for one of the first four. Two kinds of call between nodes have one more field.

**Test.** `the_sums_that_one_user_has_abandoned_cost_another_no_answer` and `a_newcomer_goes_before_the_backlog_of_another_user`.
