# Three valid forms of SQL got DataFusion's errors

**Found by.** An independent test of SQL and the clients, run by a model.

**How it showed.** `x > all($1)` with NULL got "array_max does not support type Null". `LIMIT $1` with a numeric or a float was refused. A
result with no column failed inside the writer of Parquet.

**Cause.** Each reached DataFusion as it was written.

**Fix.** A comparison with a NULL list becomes one with NULL. A count of rows is cast to `bigint`, which rounds it as PostgreSQL does. A
subquery for a count, and Parquet with no column, are refused by name.

**Limit.** A frame that ends before it starts, such as `2 following and 1 following`, is still refused. Its message says so.

**Test.** `a_comparison_with_no_list_is_unknown`, `a_count_of_rows_is_any_number_rounded` and `parquet_with_no_column_is_refused`.

**A fault of this fix**, found by an independent test of it, run by a model: a correlated value by `LIMIT (1)` was refused, since a count in brackets was cast
and no longer seen as 1. The brackets are now taken off first, and the test of counts has the case.
