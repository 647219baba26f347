# A balance function's computed date ignored the time zone

**Found by.** An independent test of 0.3.0, run by a model. Only its description was kept, so the case was made again from that.

**How it showed.** In a session in Tokyo, `fund_balances('f', timestamptz '2025-04-01 00:00'::text)` gave the balances at midnight
in UTC, certified. A quoted date with its zone was right.

**Cause.** DataFusion works out the arguments of a function in `FROM` while it plans, by its own rules and in UTC. Only
`generate_series` had its arguments put into our exact form and the session's zone first.

**Fix.** One planner, `tables/calls.rs`, does that for every such function.

**Test.** `a_moment_that_is_worked_out_follows_the_zone`.
