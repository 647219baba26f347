# Retries bury a peer that is slow

**Handshakes.** A cluster of 69 nodes lost a zone, and the rest were restarted under 2,000 questions a second. The ledger had a leader after 4 s, but service took 50 s.
Members with two cores held up to 6,800 sockets. Reads were already confirmed one round at a time. But any call without an idle connection began a handshake, and dropped it at its timeout.

Now four run at once for each peer and runtime, and one whose caller has gone is finished for the next. `impatient_callers_begin_few_handshakes…` shows 4 handshakes for 1,500 calls.
Which calls made the storm was not traced, and the change was not timed at that size.

**Requests.** On a starved machine an import of 800,000 wallets did not finish in 120 s. Its sender repeats it at each timeout, and the leader appends every copy.
We built a leader that has a repeat wait for the copy under way, and left it out: its test also passed without it, and the starved import still failed. It was [fixed later](slow-import-is-appended-again.md).
