# A sign-in failed when the provider closed an idle connection

**Found by** a full run of the project's checks on 206ac1ae, with a load near 290. In the console's test "a provider that is silent about one person holds up no other's renewal",
`sign-in end ann@firm.example` gave `not_found` right after Ann's sign-in.

**Wrong guesses.** The record of sign-outs had changed just before, and was suspected. So was a ledger that is slow to confirm. But 961 rounds with nodes paused for up to 3 s showed nothing.

**How it was found.** The test's helper gave an empty token for a failed sign-in, and the test went on with it. Once the helper printed the refusal, sign-ins were repeated on 0.6.0, on one core beside six busy loops.
One of 42 failed, with `the identity provider cannot be reached: Connection reset by peer`. The first run left no such message, so that it had this cause is an inference.

**Cause.** A node kept its connection to the provider between sign-ins, and the provider closes one after five idle seconds. On the starved machine a round took 4 to 7 s, so the next code was now and then sent just as the connection was closed.
An idle machine never has a gap near that limit. Any real provider or gateway has such a limit too.

| Option | Against it |
|---|---|
| Send the request again | The first may have arrived. A provider may take the second use of a code or a refresh token for theft, and end the grant |
| Keep connections for less time | The provider's limit is unknown, and a starved node is late to notice either |
| **Use each connection once** | A handshake for each call. 1,000 sessions make about 14 calls a second in the whole cluster |

**Test.** "a sign-in does not fail because the provider closes an idle connection", in `sign-in.test.js`. Every sign-in there now asserts its token.
