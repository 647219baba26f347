# Each part of a join was charged for the rows of all the parts before it

*What is left below was [fixed later](refused-by-the-clock.md).*

**Found by.** `sorts_and_aggregates_larger_than_memory_spill`, which failed once in a run of all SQL tests on a busy machine.

**How it showed.** A sort over a join got `limit`, in 6 of 48 runs with 16 copies of the test on 10 cores.

**Cause.** A join reserves memory for the copies that it could make, from the rows that each side has given. Those counts lay in
the plan, which all parts of a task share, so they grew with every part and every attempt. Parts that needed at most 9 MB soon
reserved 33 MB each, and cutting one in halves only added to the counts. Whether too many ran at once, on both stores and then
on the node that was asked, was down to timing.

**Fix.** The right side is counted for each run alone. For the left side, whose hash table parts may share, the most that any one
run has given counts.

**Cost.** None measured. Some wide joins that were refused are now cut into parts and answered.

**Test.** `a_part_of_a_join_is_not_charged_for_the_rows_of_other_parts`. Two cases of
`a_long_value_is_not_copied_into_more_rows_than_there_is_memory_for` were refused as wide queries only because of this bug. As wide
queries they now join 1,000 times the rows, so that not even one block fits. Otherwise they are unchanged.

**Wrong guesses.** The sort's merge, and the claims on a disk's room that spills make. Every refusal in the failed run that was
traced was of the join's reserve.

**What is left.** A part that cannot be cut further does not wait for the memory that other parts hold. A join whose parts each need
most of a user's memory can so be answered once, and get `limit` the next time.
