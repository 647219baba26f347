# The clock decided whether a query was refused for memory

**Found by.** `a_long_value_is_not_copied_into_more_rows_than_there_is_memory_for`, which failed once on an overloaded machine. Its
output was lost, so the cause below is one that reproduces, and not one that was seen in that run.

**How it showed.** A join of a 92 kB value with 24,000 events got `limit` on an idle machine, and its answer on a busy one.

**Cause.** A query that reads little starts on one thread. After a second without a row it starts again as a wide query, whose join is cut
into parts that fit. The first plan ran out of memory after 0.13 to 0.2 s. On a machine five times slower, the second came first.
With `quick_time` at zero, the test failed in just those two cases.

Printing each node's memory after each case showed a second race. When a wide join failed, the node that was asked still held 59 of
its user's 64 MiB, for parts that had been told to stop. The user's next statement could be refused for that. A third was known: a part that could
not be cut further failed for the memory that its neighbours held at that moment.

**Fix.** A query that starts on one thread is refused for room only if both plans lack it, in whichever order they were tried. A lack of room is
reported only once the statement's parts on that node have stopped. The least part is tried once more, alone.

**Cost.** A small query that fits by neither plan takes longer to be refused. Some that were refused are now answered.

**Test.** The same test now runs with no time and with all the time that it needs, and checks that the memory is back after a refusal. The two joins
that can be cut to fit must give their answers. The two that cannot must be refused in all three ways.

**What is left.** Two statements of one user still compete for that user's memory. A plan that has given a row is not changed for the other.
