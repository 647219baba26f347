# A replay waits half an hour for a spent quota

**Found by** an independent test of the fixes to endpoints and leases, run by a model.

**How it showed.** Behind an endpoint that refused every call for its rate, a replay was still silent after 660 s. The manual says five minutes.

**Cause.** The client waited five minutes, and the replay made six attempts.

**Fix.** That error is not tried again.

**Test.** `a_rate_limit_that_outlasted_the_patience_is_not_waited_for_again`.
