# A leader that loses its large packets stays

**Found by** an independent test of the core under faults, run by a model on 0.7.0.

**How it showed.** The leader's packets of over 1,400 bytes were lost. All five nodes gave 503 until it was killed.

**Cause.** Heartbeats are short, so nobody suspects it. It knows that it commits nothing, but hands over only if it is unanswered or unheard.

**Fix.** None has been tried.

**Test.** None. One whose relays swallowed large messages never saw a leader that stayed and refused reads, and why was not traced.
