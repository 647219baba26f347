# A filter on a sum of a date and days failed

**Found by.** The random statements with parameters, on their first run.

**How it showed.** `where d - date '2025-03-26' < 2` got an internal error, and `where d > '2025-04-01'` a panic if `d` was a date
plus a column. Neither gave a wrong answer.

**Cause.** DataFusion estimates a filter's rows by arithmetic on ranges, and that takes the difference of two dates for a
duration.

**Fix.** A finished plan has each such sum inside a call that gives its argument, which the estimate does not look into. The first
call that was tried made the value nullable, which the plan above it did not expect.

**Test.** `rows_are_filtered_by_arithmetic_on_dates`.
