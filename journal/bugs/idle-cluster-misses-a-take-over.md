# An idle cluster missed its take-over, and answered a revoked token

Found by an independent test, run by a model. It was in no release.

To [save requests](../fewer-requests.md), members rest while nothing is read, and then look at the record as seldom as once a minute. That seemed safe, because the next read waits for a look.
But a look that fails counts too. An idle cluster was taken over, could reach its bucket for 6 s more, and then lost it, as it would if the operator withdrew its keys.
All three old nodes went on giving certified answers to a token that the new cluster had revoked.

The first four tries all passed. The rests grow with the time that a cluster has been idle, and a look happened to fall within those 6 s.

A look every 4 s would have cost $0.26 a month. But the leader already reads the roll call every second. So a take-over now makes a roll call, and a member that hears one looks at the record.

Test: `a_member_that_rests_learns_of_a_take_over_when_it_next_listens_for_a_roll_call`.
