# A recursive step could give wider integers than its first rows

**Found by.** The comparison with PostgreSQL that made [the list of supported SQL](../supported-sql.md).

**How it showed.** A step that gave `bigint` to first rows of `integer` was answered until a value passed 32 bits. PostgreSQL refuses it
at once, and the manual said that it is refused.

**Cause.** Both are one type here. Widths are traced to their source, and the trace ended at the rows that the step reads.

**Fix.** The step is traced with the first rows in place of those, and is refused if any of its integers is wider.

**Cost.** Such a query needs a cast in its first rows, as in PostgreSQL. One query in the tests of limits did, and now has it.

**Test.** `a_recursive_step_gives_no_wider_numbers_than_its_first_rows_have`, seen to fail.
