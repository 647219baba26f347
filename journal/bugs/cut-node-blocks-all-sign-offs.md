# A node that was cut from the bucket held up everybody's sign-offs

**Found by** an independent test of the core under faults, run by a model.

**How it showed.** One node's calls to the bucket hung, and two users explained breaks through it. Explanations on the four sound nodes took about 10 s, and some got 503.

**Cause.** The registers have one lease, and an entry must be in the archive before its commit. The node took the lease first, and kept it until its upload gave up.

**Fix.** A node checks the archive before it takes the lease. After a write has failed, that check writes too, and fills a large packet. A cut that begins during an entry still holds the others up once, for about 10 s.
We did not have another node upload the entry, which would also serve the cut node's own users. It would need a second way to send attachments.

**Cost.** One more small read of the archive for each entry. While the archive is away, a request that would have been refused for its content gets 503.

**Tests.** `a_node_that_cannot_reach_the_archive_keeps_the_lease_from_nobody` and `a_node_knows_beforehand_that_the_archive_takes_none_of_its_writes`. In the independent test, the slowest of 172 explanations took 0.3 s.
