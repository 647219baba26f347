# A rank beside an integer became a numeric

**Found by.** The generated `rows_keep_the_order_that_they_were_given`, in 3 of 600 seeds beyond those that it runs by default.

**How it showed.** `select row_number() over () ... union all select block ...` was a `numeric`, which JSON gives as a string.
`lag(rank, 1, -1)` failed with an error of Arrow's.

**Cause.** DataFusion's ranks have no sign, and it joins that type with a signed one in a decimal.

**Fix.** Where a result is one of several integers and one is a rank, it is a `bigint`, as in PostgreSQL.

**Cost.** JSON has such a column as numbers now.

**Test.** `a_rank_beside_an_integer_is_a_bigint`, seen to fail.
