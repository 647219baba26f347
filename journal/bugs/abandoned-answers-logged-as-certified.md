# An answer that its client gave up was logged as given in full

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A client left after 2 KB of a 47 MB JSON answer, or of a 36 MB export of the console. The entry had `certified` true
and no error.

**Cause.** Only handlers that streamed wrote a start and an end. An answer that was made whole was recorded as given before it was sent,
whatever its size, and the console's exports threw their end away.

**Fix.** [One layer](refused-requests-not-logged.md) now ends every entry, from the body that it hands to the connection. An answer of
over 256 KiB, or of unknown length, is `unfinished` until its last part is taken. One that a revocation cuts off says so.

**Cost.** A second line in the spools for each such answer, which nobody waits for. The server cannot see whether a client reads what
the network's buffers have already taken.

**Test.** `a_large_answer_counts_as_given_only_once_it_is_sent`.
