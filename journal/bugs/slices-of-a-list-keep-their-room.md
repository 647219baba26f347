# Slices of a long list kept the room of the whole

**Found by** CI, where `nothing_that_is_listed_copies_a_long_value_without_limit_or_works_on_after_its_time` failed after several passes.

**How it showed.** `(select array_agg(n) …)[x1:x2]` over 16,384 rows took 857 MiB, though every result was empty.

**Cause.** A call with a long argument is made on a few rows at a time. DataFusion's `array_slice` leaves room for all the items that it
was given, and `compacted` was meant to give that room back. Since it had learned to look inside lists, it called `shrink_to_fit` on
items that the list still shared, which does nothing. So a batch held room for a copy of the list in each row, and no limit counted it.

The test saw this only by chance. It read the resident memory, and room that is never written is resident only if the allocator has used
it before. It also stopped each query after 400 ms of the clock, by which a busy machine had not got far.

**Wrong guesses.** That the list was copied for the whole batch before the call, and that earlier queries' memory added up.

**Options.** Dropping the list first would mend this case, and fail as silently at the next shared buffer. A copy cannot.

**Fix.** Each slice's result is copied, down through lists and rows, and for views of bytes as well as of text.

**Cost.** One more copy of the results of calls that are long enough to be sliced.

**Test.** The same, which now counts the bytes that are allocated, for each query, and lets a query run for as long as those grow. Without
the fix that query takes 947 MiB, and no other more than 138. The limit went from 800 MiB to 400. The list is twice as long, since a batch of
copies of the old one had only 490 MB. [The other tests of time and memory](sql-tests-read-the-wall-clock.md) changed with it.
