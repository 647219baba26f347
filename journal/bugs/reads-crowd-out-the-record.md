# Reads of a busy bucket stopped W, and every answer

**Found by.** A load test on one machine, made to repeat [the lost zone at 11 billion events](../full-size.md#a-zone-lost) with a throttled bucket.

**How it showed.** Six nodes lost a zone under 400 questions a second, with 6 MB a second from the bucket. W stood for all of the 34 s that were watched. 99% of questions were refused after 4 s each, also those that
needed no file from the bucket: "too few of its voters answer to do without the archive, and the archive is slow". After a restart, W stood even at five questions a second. After a restore, a sum over all history failed with "the archive is slow".

**Cause.** A node had up to 128 small and 8 large reads under way, each tried up to three times at once, and its refill of the lost files came on top. The numbers did not depend on how the bucket coped.
The record's requests got the same share of the link as each of those hundreds, and ran out of time. So did the reads, which were then begun again.

**Fix.** Small reads, large ones and upkeep each have a congestion window. It is 8, 2 and 2 requests wide, and each prompt reply adds one for a moment. The rest wait in the node, where a question that is given up costs nothing.
While any wait, a small read is repeated only after 3 s.

| Option | Why not |
|---|---|
| Lower fixed limits | They would slow a sound bucket for good, and still be too high for a narrower link |
| A window that keeps its width while idle | A zone is lost suddenly, and the first rush would stop the record |
| The lanes that large transfers have already | They narrow only after a transfer has taken 10 s, which is when the record gives up |
| Giving up reads that have waited long | That is what made sums fail after a restore |

**A trap.** A read that waits fails if the archive has a problem and has not replied lately. With two places, a read of four requests would fail on an old problem, and cancel the two whose replies would have cleared it. So those ahead get 2 s first.

**Cost.** After a pause, a node needs four round trips to reach 128 reads at once. A bucket that takes over half a second for a small read gets eight at a time from each node. Neither was timed on a real bucket. [The figures](../overload.md).

**Test.** `a_crowd_of_reads_on_a_narrow_link_leaves_room_for_the_record`. [One window](../restore-at-size.md#one-window) has since replaced the three.
