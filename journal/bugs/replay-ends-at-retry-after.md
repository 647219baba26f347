# One `Retry-After` ended a replay, and a date there was ignored

**Found by** an independent test of the Ethereum connector, run by a model.

**How it showed.** One reply of 429 that asked for 20 s made `verify --replay` exit 2. When the wait was given as a date, the signer sent 30 requests during it.

**Cause.** The client gave up at once on a wait of over 10 s. That suits a cluster, which turns to another endpoint, but a replay has only one. And only seconds were parsed.

**Fix.** A replay's client waits until nothing has been answered for five minutes, and a replay of Corvid honours the header too. A date counts from the reply's own `Date`, so neither clock need be right.

**Cost.** A replay from an endpoint whose quota is used up fails after five minutes.

**Tests.** `a_replay_waits_as_long_as_its_endpoint_asks` and `retry_after_may_be_a_date_by_the_endpoints_own_clock`. Both fail without the fix.
