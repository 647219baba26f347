# A voter behind a narrow link never caught up

**Found by** an independent test of the record and the ledger, run by a model.

**How it showed.** One follower of three had a link of 10 Mbit/s. After an import of 12 MB it answered nothing more, and the loss of the other follower then stopped W.

**Cause.** A call had one second, and another for each 2 MB. It was then dropped and sent again from its first byte, with the same time. That held for entries and snapshots.
Requests to the leader, direct or forwarded, and a mirror's catch-up had fixed times too. A feed came in pieces of 256 KiB, and a mirror's patience shrinks with each piece
towards 0.7 s, so below 3 Mbit/s a long message always broke off.

**Options.** A lower assumed rate only moves the limit, and delays the notice of a cut link. Doubling the time at each attempt sends a message several times over a link that has no room for that.

**Fix.** All these calls now count their time from the last progress. The caller's writes alone are a poor sign of that: the kernel takes 800 kB at once, and a proxy
more, so a slow transfer seems to stand still near its end. The callee therefore sends a `Receipt` frame as a call or its upload comes in. A feed's pieces have 32 KiB.

**Cost.** One more kind of frame. A link must still carry about 50 kB/s for each connection. A client waits for the sending of its request, but not for a slow commit,
so an import that most voters get slowly can end in 503 and be applied afterwards. A member that is left out meanwhile also mirrors, and may get a large entry twice.

**Tests.** `voters_behind_narrow_links_get_a_large_entry_and_a_large_snapshot`, `a_mirror_behind_a_narrow_link_sends_and_gets_a_large_request`.
