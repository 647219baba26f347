# A latency of 3 s had the tip change hands again and again

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** Seventy Ethereum blocks of one event each gave no W in 120 s. The tip had twelve owners, which stored 16 events.

**Cause.** Three fixed deadlines were repeated without end. An owner resigned if it had no branch after 6 s, and on Ethereum the first branch takes four replies. The leader took the tip from an owner that had not caught up
after 20 s. And it counted the time that W had waited, however many blocks had come meanwhile. Each new owner read the branch again.

**Options.** An owner that makes progress could simply keep the tip. But one with a bad link would then keep W a checkpoint behind for good, and only trying another shows whether the fault is its own.

**Fix.** Each owner in a row gets four times as long, from itself and from the leader. A stop counts from the last block that arrived, which heartbeats now report.

**What failed first.** The owner's own patience went back to 6 s whenever any block had been stored, and the leader counted slow and stopped owners apart. At 16 s a reply, that still took nine owners.

**Cost.** If two owners in a row have bad links, the second keeps the tip for 80 s, not 20 s.

**Test.** `the_tip_soon_stays_with_one_owner_if_the_endpoint_is_slow_for_all`.
