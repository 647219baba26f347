# A client that stalled over TLS missed why its export failed (K66)

**Found by.** Reasoning, when [cut exports](../cut-exports.md) were designed.

**How it showed.** A client that read the end of a failing export over TLS with pauses of 2 s saw the transfer break, with no `INCOMPLETE_EXPORT` line.

**Cause.** TLS takes bytes that the socket has no room for. A second after it had taken the last line, the body failed, and hyper dropped the
connection with all that TLS still held.

**Fix.** The socket outlives hyper's use of it, and is flushed before it is closed. The second's wait stays, since browsers and HTTP/2 clients discard
what they have not passed on when the transfer breaks.

**Cost.** Such a connection stays open until its client reads, or it is closed as any idle one is. Each read and write takes an uncontended lock.

**Test.** `a_client_that_stalls_learns_why_its_export_failed`, on a paused clock.

**A wrong guess.** The test's first client stalled once and then read everything, and passed without the fix: hyper does not come to the line until the
client reads. The stall must come after that.
