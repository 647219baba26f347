# A sign-out did not hold through a change of provider

**Found by** reading. It was K237.

**How it showed.** An access token was signed out while the cluster had another audience. When the old settings came back, it worked again.

**Cause.** A stranger must not be able to fill the ledger, so only a token that the present settings can check is recorded as signed out.

| Option | Against it |
|---|---|
| Check it with the former provider | That may have been dropped because it is not trusted, and could then fill the ledger |
| Refuse every token from before any change of the settings | A job's token would get 401 after the very first `sign-in set` |
| **Refuse earlier tokens only on a return to a former issuer and audience** | Jobs need a new token then |

**Fix.** The ledger notes each issuer and audience that it leaves. Settings that return to one have the time of the return, by the nodes' median clock.

**What is left.** An audience that the cluster left before this version is not known. The border moves with the difference between the provider's clock and the nodes'.

**Test.** "a sign-out holds though the cluster had another audience at the time" in the console's `sign-in.test.js`.
