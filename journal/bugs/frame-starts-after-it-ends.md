# A window gave a negative count

**Found by.** A model's review of 0.6.0's known issues.

**How it showed.** `range between '30 days' following and '1 month' following` certified a count of -61 and a sum of -6,100 over amounts of 100. PostgreSQL gives 0 and NULL.
A negative interval, which PostgreSQL refuses, was answered too.

**Cause.** DataFusion refuses a frame whose start is past its end, but compares intervals field by field, so a month is longer than any number of days, and a day than any number of
hours. In February that frame starts after it ends, and the sliding total then takes out rows that it never added.

**Options.** An empty frame for such rows, as in PostgreSQL, needs our own window operator, since the ends are found inside DataFusion's. Refusing every mixture of units would lose
`'1 month' preceding and '1 day' preceding`, which is common and safe.

**Fix.** `lower/windows.rs` refuses a frame unless its offsets are in order for every row, with 28 days to each month between them, and refuses an interval with any negative part.
The same check covers `ROWS`, `GROUPS` and numbers, which DataFusion refused with its own words.
A comparison of every pair of ends with PostgreSQL found one more: an offset of 900,000 years, where PostgreSQL fails, took in the rows whose time is NULL. Over 10,000 years is refused.

**Cost.** `'1 month -1 day'`, and `'1 year' preceding and '360 days' preceding`, are refused although PostgreSQL answers them.

**Test.** `a_frame_that_may_start_after_it_ends_is_refused`, and `every_pair_of_a_frames_ends_gives_the_rows_that_postgres_gives_or_is_refused`.
