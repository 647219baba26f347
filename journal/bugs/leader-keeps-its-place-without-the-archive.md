# One node's broken link to the archive stopped W and every change

Found by an independent test, run by a model. It was in no release, and lost nothing.

A firewall rule dropped the packets between the ledger's leader and the bucket. The other two nodes still reached it, and all three reached one another. W then stood for
the 75 s that the test waited, 1,280 blocks behind at the end, and 36 changes waited. Questions were answered. A lost mount or a wrong key on that one machine would do the same.

Only the leader writes the record, and nothing judged a leader by that. The scenarios had only ever taken the archive from all nodes at once.

## The fix

A leader whose calls fail or hang, while W or a change waits, now hands over to a voter that can read the record.

| Option | Verdict |
|---|---|
| Hand over to any voter that reports no trouble with the archive | No. A voter that rests has not tried yet, and on a slow bucket the reports come and go. Each election would break off a write that was about to succeed |
| Have another node write the entry for the leader | No. It is a second path for the one write that fences a generation |
| Hand over to a voter that has just read the record promptly, four times in a row | Chosen. The call for a shared look was there already. While the archive is gone or slow for all, nobody passes |

If only the leader's writes are refused, the same happens. If all nodes' are, each voter leads once, finds that out, and then passes no check.

Test: `a_leader_that_alone_cannot_reach_the_archive_hands_over`.
