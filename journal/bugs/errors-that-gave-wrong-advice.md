# Two errors gave the wrong advice

**Found by** independent tests of access and of disputes, run by a model.

**How it showed.** An admin took one fund from an analyst. Her running query failed with "the token has been revoked", although the token worked.
And a question about a disputed block was told to "ask later", although a dispute lasts until an operator resolves it.

**Cause.** HTTP's questions told a lost right from a lost token. The SQL engine watched for the same event, and had one message of its own for both.
"Ask later" was part of three messages, two of them in a crate that knows nothing of disputes. The cause of a standstill was added after that advice, and did not replace it.

**Options.** A code of its own for a dispute would tell programs more. But the manual of 0.5.0 has them match `past_watermark`, and `wait` already fails at once in a dispute.

**Fix.** One function decides how any running question ends: `unavailable` and "ask again" if only rights changed, and `unauthorized` if the token is gone.
One other function ends those refusals as past W. It says to ask later only if no dispute, gap or fall in time is in the way.
A dispute of the very first blocks also gets that refusal, and no longer "no block is certified yet" with 503.

**Cost.** A running SQL query gets 503 or 401 where it got 403.

**Tests.** `a_user_who_loses_a_fund_during_a_query_is_told_to_ask_again` and `in_a_dispute_no_interface_says_to_ask_later_and_gaps_has_the_blocks`.
