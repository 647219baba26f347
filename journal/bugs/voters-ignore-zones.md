# One zone had most of the votes, and dead voters kept theirs

**Found by** a test of 0.4.0 with whole zones killed, run by a model.

**How it showed.** Nine nodes listed zone by zone gave one zone three of five votes, with no warning, and its loss stopped everything. With the votes
well spread, a lost zone's two voters kept their votes beside live standbys, so one more failure stopped everything.

**Cause.** `init` took the first five nodes, and the leader changed voters only when one was removed.

**Fix.** `init` takes ledger nodes from the zones in turn. The leader [chooses voters by zone and standing](../zones.md#who-votes) at every
tick. `init` and `status` name a zone whose loss could stop the cluster.

**Tests.** `the_ledger_role_goes_round_the_zones…`, `a_zone_that_was_given_three_votes…`, `a_standby_fills_in_for_a_lost_zone…`, and the scenarios `zones` and `zone-outages`.
