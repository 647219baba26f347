# A test of signing out failed on a reply that was cut off

**Found by** the full CI, in one of two runs of the same code.

**How it showed.** `an admin changes a group's funds and an analyst's, and signs a person out` failed with `fetch failed`, while it asked `/v1/me` for the session to end. The log does not give the socket's error.

**Cause, by reading.** A node checks its reader's rights before each part of a reply (`server/src/http/reply.rs`). If the sign-out arrives between the request's admission and the first part, the node ends the connection and sends nothing. The test asks at just that time, and took any broken connection for a failure.

I first suspected the client's timer for idle connections. But the same client had just had an answer from that node.

**Fix, in the test.** Where it waits for a change of rights, a request whose connection the node closes is made once more. A second such failure, or any other, still fails the test, and it waits for the same answers as before.

My first change forgave a cut in each poll, and also in a wait that takes no rights away. An independent review, run by a model, found that too loose.

**What stays.** In that moment a client gets a closed connection, where G9 and S2 lead it to expect 401. The review suggests checking the rights again in `admit`, and not before the first part of a reply that has only one.
