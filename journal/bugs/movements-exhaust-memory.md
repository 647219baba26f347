# Two statements over `movements(null, ...)` ended a node

**Found by** an independent stress test, run by a model.

**How it showed.** On 12 million events and 300 funds, one count of all movements took 4.9 GiB, and two passed the node's 5 GiB in about 10 s.

**Cause.** A statement read 64 lists at once, and each page read 16 segments at once on each holder, at up to 4 MiB each. None of it was charged.

**Fix.** A node reads 64 segments at once for all pages together. That is a bound and not a charge, since most of those reads are for other nodes, which
do not name their user. A statement reads 8 lists of movements at once, and is charged for their pages first. So are a page over HTTP and the console's exports.

**Cost.** `movements(null, ...)` over many small funds waits for up to eight times as many round trips, which was not measured. A user on the smallest node can run ten such statements at once.

**Tests.** `every_page_of_movements_that_is_under_way_is_charged` and `many_pages_of_movements_read_only_so_many_segments_at_once`.
