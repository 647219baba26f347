# A provider's access token worked again after it was signed out

**Found by** a comparison of the manual's pages, by a model. The guarantees said that a revoked token works on no node, and the page on sign-in made an exception.

**How it showed.** `sign-in end nightly` succeeded, and that program's next request with the same token was answered. So an admin could do nothing about a leaked token until it was `revocation_seconds` old.

**Cause.** An access token gets a session when a node first sees it. Signing out only removed the session, so the token was seen for the first time again.

| Option | Against it |
|---|---|
| Refuse all of that name's tokens that were issued before the sign-out | It compares the provider's clock with a node's, and one worker's `logout` would end the others' tokens |
| Remember the token's hash | This was my first plan. But whoever has an ECDSA signature can make a second valid one, and so another hash |
| **Remember the hash of its signed part** | |

**Fix.** The ledger keeps that hash until the session would have expired, and opens no session with it. A restore keeps these too.

**Cost.** Two more fields in the ledger's state. A program that logs out must get a new token.

**What is left.** A token that the cluster had never seen is not ended. Nor is one whose session 0.5.0 opened. Raising `revocation_seconds` undid a sign-out, until [a later fix](raised-limit-undoes-a-sign-out.md).

**Tests.** `an_access_token_that_was_signed_out_opens_no_session_again`, and against a real provider the console's "an access token that was signed out is refused".
