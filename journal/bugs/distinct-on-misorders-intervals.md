# DISTINCT ON ordered intervals by days and then hours

**Found by.** An independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `2 days 46:00:00` lost to `3 days`, and 20 of 178 tokens got another row than the longest.

**Cause.** `DISTINCT ON` holds its own sort keys, and only those of a plain sort were made to go by length.

**Fix.** Both go through one function. That also refuses an array or a row as such a key, as it did for a plain sort.

**Cost.** None.

**Test.** `intervals_are_ordered_by_their_length_under_distinct_on`, seen to fail.
