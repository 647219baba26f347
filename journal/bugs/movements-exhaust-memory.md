# Two statements over `movements(null, ...)` ended a node

**Found by** an independent stress test, run by a model.

**How it showed.** On 12 million events and 300 funds, one count of all movements took 4.9 GiB, and two passed the node's 5 GiB in about 10 s.

**Cause.** A statement read 64 lists at once, and each page read 16 segments at once on each holder, at up to 4 MiB each. None of it was charged.

**Fix.** A node reads 64 segments at once for all pages together. That is a bound and not a charge, since most of those reads are for other nodes, which
do not name their user. A statement makes 8 pages of movements at once, and is [charged for their rows](small-movements-got-limit.md). A page over HTTP and the console's exports are charged too.

**Cost.** `movements(null, ...)` over many small funds waits for up to eight times as many round trips, which was not measured.

**Tests.** `a_page_of_movements_is_charged_for_the_rows_that_it_has` and `many_pages_of_movements_read_only_so_many_segments_at_once`.
