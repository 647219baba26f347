# Raising `revocation_seconds` undid a sign-out

**Found by** reasoning, as what [an earlier fix](signed-out-access-token-works-again.md) left.

**How it showed.** A provider's access token that lasts an hour is signed out. Five minutes later the ledger forgets that. If an admin then raises `revocation_seconds`, the token opens a session again.

**Cause.** A sign-out was kept until the token's session would have ended, and that time depends on the setting.

**Fix.** It is kept until the token's own `exp`, but no longer than the highest setting could accept the token. That is a day, and the five minutes by which Entra ID dates its tokens back.

**Cost.** A session has one more time. The ledger keeps a hash and a time for each token that is signed out, for the token's life in place of five minutes.
Only sign-outs are kept, so the earlier fear of a busy program applies only to one that logs out of every token.

**Test.** `a_sign_out_lasts_as_long_as_its_token_though_revocation_seconds_is_raised`. It runs on the ledger alone, with no provider.

## Tokens that have no session

An independent test of this fix, run by a model, signed out with a token that was already older than `revocation_seconds`. That gave 401 and recorded nothing, since the token had no session.
It worked again once the limit was raised. `sign-in end` likewise missed the tokens that were too old, or that the cluster had never seen.

**Fix.** `logout` records any token that the provider has signed for this audience, even one that is too old, not valid yet or in no listed group. `sign-in end` stores its time under the name, and no token that was issued by then opens a session.

- The time is the median of the nodes' clocks. One node's fast clock would lock the program out, and refusing on such a node would hold up a revocation.
- `iat` has whole seconds. Counting a token of the same second as older would refuse the program's next one, and counting it as newer would miss one. So it counts as older, and the reply waits for the next second.
- A repeat of the request stores no new time.

**What is left.** A difference between the provider's clock and the nodes' moves that border. A token that is sent to `logout` while the cluster has another provider or audience cannot be checked, and is not recorded.

**Tests.** `an_access_token_is_signed_out_whether_or_not_it_has_a_session`, `an_admins_sign_out_voids_the_access_tokens_that_were_issued_before_it`, and `sign-in.test.js`.
