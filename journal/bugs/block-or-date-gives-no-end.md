# A final answer gained warnings if a block and a date both limited it

**Found by.** An independent test of this round's fixes, run by a model.

**How it showed.** `movements('Oak') where block <= 100 or block_time < ...` was final, and gained the warning of a later negative balance. So did a CTE that was limited in each way once.

**Cause.** An end was one block and one time, and the later of two took the greater of each. For a block and a time that is no end at all. Exports could bear that, since they then named W. [A query's warnings](../warnings-of-a-query.md) used the same ends, and could not. The generated test had no such limit.

**Fix.** A table keeps all its ends that no other includes, and the chain says which is the latest. An export of such a query now names that block too.

**Cost.** None.

**Test.** `a_query_has_the_warnings_of_its_calls_however_few_of_their_rows_it_takes`. The generated test of final answers has such limits now.
