# A leader with a slow disk appends every repeat of a request

**Found by** a test on a starved machine before 0.5.0, and repeated by an independent test of crashes and stalls, run by a model.

**How it showed.** With syncs of 1.5 s, an import of 200,000 wallets got 503 after a minute, and the leader's log had each part two to four times.

**Cause.** A sender repeats a request after about a second, since it cannot tell a slow leader from a silent connection. The state ignores a repeat, but only after it has been synced and sent to every member.

**What failed before.** [An earlier try](retries-bury-a-slow-peer.md) was left out, because its test passed without it. One request on a disk with syncs of 0.8 s is answered just in time.
The test now spreads 400 over two syncs, so that most wait behind one. Without the fix they made 847 entries.

**Fix.** A leader keeps each request that it has proposed, and a repeat waits for that one's result. The result stays for as long as a repeat may be on its way.

**Test.** `a_request_that_is_repeated_while_it_waits_for_a_sync_is_appended_once`.
