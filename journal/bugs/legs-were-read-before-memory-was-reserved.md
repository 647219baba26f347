# Legs were read before any memory was reserved for them

**Found by** a review of the code of 0.7.0, made by a model. No node was seen to end of it.

**How it showed.** In a test, a scan returned all of its legs whatever limit its caller had set.

**Cause.** A scan for legs had no limit, on the holder or on the node that asked. Its result went into a cache under a capped weight, and kept its real one. A direct sum had up to eight reads under way, each of which could fetch a whole window before the sum took its turn.

**Fix.** Reads that run together share a quota, which they ask before their second round, and scans as they find legs. A direct sum's quota takes its permit. A question's scan also has a fixed limit, and the node remembers which blocks passed it, so a question that is told to ask again does not begin the same scan.
The cache gets true weights, and what it would refuse is kept with the results of long scans, within a bound.

**Cost.** A window has half as many bytes as before, and at most 512 MiB, so a giant's direct sum seeks its wallets more often. A question's reads of over 8 MiB from one holder take a second round. Neither was measured.
Where a run cannot be read, a first page of a very busy wallet's movements can get `not_ready`.

**Test.** `a_scan_that_finds_too_many_legs_is_given_up_once_and_fewer_blocks_are_read` and `a_scan_for_a_job_keeps_to_its_quota`. No test shows the order of a direct sum's permit and its reads.
