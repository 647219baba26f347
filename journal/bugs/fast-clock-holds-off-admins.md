# One node's fast clock held off the changes of admins who had signed in

**Found by** reasoning, as the cost of [an earlier fix](disabled-admins-import-lands-late.md).

**How it showed.** One query node's clock was ahead by over `revocation_seconds`. A signed-in admin's changes were then refused on every node.

**Cause.** The ledger has no clock, and took any query node's word that a session had lapsed. That node also ended its share of the tokens early, and renewed its share of the sessions with a time that the others refused.

| Option | Against it |
|---|---|
| Need two nodes' word | With two query nodes, of which one is paused, no lapse would be reported |
| Time a session from when the node first saw it | That is too late after a restart, and for an access token that was old when it came |
| Let a change overrule the reports that its node has seen | It leaves the wrong renewals |
| **Compare clocks first** | |

**Fix.** Before a node reports the time or renews a session, it reads the clocks of the nodes with the ledger role. If most are behind its own by a quarter of `revocation_seconds`, or most are ahead, it does neither.
`status` says so, and the others take its share. A reading lies between its request and its reply, so a delay never passes for a wrong clock.

I first counted all clocks that differ. With three different clocks, nobody would then have reported a lapse.

The query log reads clocks with the same call, but judges them by another rule. It needs a majority that agrees on a time, waits a second for a silent node, and keeps its result for 10 s.
Here that would delay the report of a lapse just when a node is paused.

**Cost.** A call to each of those nodes before each report or round of renewals. A silent node can delay a report by half a second, if its clock would decide.

**What is left.** In a tie the node reports, since a needless refusal is better than a late change. The node with the wrong clock still refuses the people who ask it, and others refuse a sign-in that it opened until that is renewed.

**Tests.** `a_clock_is_outvoted_only_by_most_of_those_that_are_read`, `a_paused_node_does_not_delay_a_clock_that_another_agrees_with`.
