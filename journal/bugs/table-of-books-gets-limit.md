# `sql --books` got `limit` at 4.5 million rows

**Found by** an independent test, run by a model. 0.5.0 answered 5.5 million.

**How it showed.** Where a user may hold 1 GiB, books of 4 million rows were answered and books of 4.5 million were not.

**Cause.** The table was made by way of a list with two texts for each row. Past 4,194,304 rows that list doubled to about 900 MiB, and a request is charged for a
list's unused room too. The rest of the charge is honest. 0.5.0 charged nothing, and its node reached 1.9 GiB for 5.5 million rows.

**Fix.** The rows go straight into the table's columns.

**Cost.** None. Books that really take more than a user's memory are still refused.

**Test.** `the_table_of_books_is_made_in_little_more_memory_than_it_keeps`. A million rows now take 107 MiB at most. They took 247 MiB even in a list with no unused room.
