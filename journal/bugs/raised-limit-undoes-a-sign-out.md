# Raising `revocation_seconds` undid a sign-out

**Found by** reasoning, as what [an earlier fix](signed-out-access-token-works-again.md) left.

**How it showed.** A provider's access token that lasts an hour is signed out. Five minutes later the ledger forgets that. If an admin then raises `revocation_seconds`, the token opens a session again.

**Cause.** A sign-out was kept until the token's session would have ended, and that time depends on the setting.

**Fix.** It is kept until the token's own `exp`, but no longer than the highest setting could accept the token. That is a day, and the five minutes by which Entra ID dates its tokens back.

**Cost.** A session has one more time. The ledger keeps a hash and a time for each token that is signed out, for the token's life in place of five minutes.
Only sign-outs are kept, so the earlier fear of a busy program applies only to one that logs out of every token.

**What is left.** `sign-in end` ends only the tokens that have a session. One that the cluster has never seen has none, and neither has one that was too old already.

**Test.** `a_sign_out_lasts_as_long_as_its_token_though_revocation_seconds_is_raised`. It runs on the ledger alone, with no provider.

**Still open.** An independent test of this fix, run by a model, signed out with a token that was already older than `revocation_seconds`. That gave 401 and recorded nothing, since the token had no session.
It worked again once the limit was raised. No test shows this.
