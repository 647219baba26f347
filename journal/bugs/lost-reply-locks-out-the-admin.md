# A lost reply locked out the only admin

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The only admin replaced their own token, and the connection broke before the reply. The old token was dead, the new one had
been in that reply alone, and no backup could be taken without one.

**Cause.** The node drew the token, and keeps only its hash.

**What I weighed.** Keeping the old token until the new one is first used would break the promise that a replaced token stops at once.

**Fix.** The command line draws the token and sends it. If it gets no good reply, it asks whether the token works, and shows it if so. If it cannot
tell, its error has the token. Over HTTP, the only admin who replaces their own user must send a token too. A token that another user has is refused.

**What I first got wrong.** I took every error with a status for a refusal. An independent test of the fix lost the token behind nginx, whose 502
says nothing of what the node did (`gateway-error-locks-out-only-admin`). A 502 or 504 now counts as no reply. That also mends
`cli-gives-up-on-proxy-502`, where a command stopped at the first URL though others were healthy.

**Tests.** `the_only_admin_keeps_a_token_when_the_reply_with_the_new_one_is_lost` and
`a_gateways_error_leaves_a_change_in_doubt_and_the_next_url_is_tried`. Both fail on 0.3.0.
